//! Runs a [`ControlNode`] on tokio: sockets, the disk, the clock and the planner's thread.

use crate::{
    ControlError, ControlView,
    commands::Request,
    coordinator::{PlanJob, PlanOutcome},
    message::Message,
    network::Network,
    node::{ControlNode, Effects},
    state::{State, Version},
    storage::{Storage, StorageError},
};
use layerpool_membership::{HopError, Membership};
use layerpool_planner::Hop;
use layerpool_transport::{Clock, Transport};
use layerpool_types::{LinkEstimate, WorkerReport};
use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, SystemTime},
};
use tokio::{
    sync::{mpsc, oneshot, watch},
    task::JoinSet,
};

/// The node runs every few seconds. A longer pause on the wall clock is a sleep, during which the monotonic clock may stop.
const MIN_SLEEP_SECONDS: u64 = 60;
const PLANNER_THREAD_NAME: &str = "planner";

pub type ReplySender = oneshot::Sender<Result<(), ControlError>>;
type JobSender = std::sync::mpsc::Sender<(PlanJob, oneshot::Sender<PlanOutcome>)>;

enum Completion {
    Write(Storage, Result<(), StorageError>),
    Plan(Box<PlanOutcome>),
    PathCheck(Hop, Result<(), HopError>),
    Hop(Hop, Result<LinkEstimate, HopError>),
}

pub struct Driver {
    node: ControlNode,
    clock: Clock,
    /// The time of the latest `advance_node`.
    unix_seconds: u64,
    transport: Transport,
    membership: Membership,
    network: Network,
    /// `None` while a write has it.
    storage: Option<Storage>,
    has_write_failed: bool,
    tasks: JoinSet<Completion>,
    /// `None` until this node first leads.
    /// For the jobs that changes wait for, and for pool reports, which take seconds in a large cluster.
    planner_jobs: [Option<JobSender>; 2],
    replies: BTreeMap<u64, ReplySender>,
    request_count: u64,
    view: watch::Sender<Arc<ControlView>>,
}

impl Driver {
    pub fn new(node: ControlNode, transport: Transport, membership: Membership, storage: Storage) -> Self {
        Self {
            node,
            clock: transport.get_clock(),
            unix_seconds: get_unix_seconds(),
            network: Network::new(transport.clone()),
            transport,
            membership,
            storage: Some(storage),
            has_write_failed: false,
            tasks: JoinSet::new(),
            planner_jobs: [None, None],
            replies: BTreeMap::new(),
            request_count: 0,
            view: watch::Sender::default(),
        }
    }

    pub fn watch_view(&self) -> watch::Receiver<Arc<ControlView>> {
        self.view.subscribe()
    }

    /// Returns when the last sender of `requests` is dropped.
    pub async fn run_node(
        mut self,
        mut reports: watch::Receiver<WorkerReport>,
        mut requests: mpsc::Receiver<(Request, ReplySender)>,
    ) {
        let (mut members, mut beacon) = (self.membership.watch_members(), self.membership.watch_beacon());
        self.node.set_members(members.borrow_and_update().clone());
        let mut failures = self.transport.listen_for_failures();
        beacon.mark_changed();
        reports.mark_changed();
        loop {
            let deadline = self.advance_node();
            tokio::select! {
                () = self.clock.sleep_until_time(deadline) => {}
                (from, message) = self.network.receive_message() => {
                    self.node.handle_message(self.clock.get_time(), from, message);
                }
                Some((node, is_refusal)) = failures.recv() => {
                    self.network.send_message(node, Message::ConnectionFailed);
                    if is_refusal {
                        self.node.handle_refused_connection(self.clock.get_time(), node);
                    }
                }
                Ok(()) = members.changed() => self.node.set_members(members.borrow_and_update().clone()),
                Ok(()) = beacon.changed() => {
                    self.node.handle_beacon(self.clock.get_time(), Version::from(*beacon.borrow_and_update()));
                }
                Ok(()) = reports.changed() => {
                    self.node.set_report(self.clock.get_time(), reports.borrow_and_update().clone());
                }
                Some(completion) = self.tasks.join_next() => {
                    self.handle_completion(completion.expect("a control task has panicked"));
                }
                request = requests.recv() => {
                    let Some((request, reply)) = request else { return };
                    self.request_count += 1;
                    self.replies.insert(self.request_count, reply);
                    self.node.submit_request(self.clock.get_time(), self.request_count, request);
                }
            }
        }
    }

    /// Carries out the node's effects, and returns its next deadline.
    pub fn advance_node(&mut self) -> Duration {
        let previous_unix_seconds = std::mem::replace(&mut self.unix_seconds, get_unix_seconds());
        if self.unix_seconds >= previous_unix_seconds + MIN_SLEEP_SECONDS {
            self.node.handle_wake(self.clock.get_time());
        }
        self.node.set_incompatibilities(self.transport.list_incompatible_peers().into_iter().map(|(_, reason)| reason));
        self.node.set_other_release_nodes(self.transport.list_other_versions().into_keys().collect());
        let Effects { messages, write, plan_jobs, hops, path_checks, committed, view, results, deadline } =
            self.node.advance_time(self.clock.get_time(), self.unix_seconds);
        for (to, message) in messages {
            self.network.send_message(to, message);
        }
        if let Some(state) = write {
            let mut storage = self.storage.take().expect("at most one write is in progress");
            self.tasks.spawn_blocking(move || {
                let result = storage.save_state(&state);
                Completion::Write(storage, result)
            });
        }
        for job in plan_jobs {
            let (reply, outcome) = oneshot::channel();
            let jobs = self.planner_jobs[usize::from(job.is_pool_report())].get_or_insert_with(spawn_planner_thread);
            jobs.send((job, reply)).expect("the planner thread has panicked");
            self.tasks
                .spawn(async { Completion::Plan(outcome.await.expect("the planner thread has panicked").into()) });
        }
        for (from, to) in hops {
            let membership = self.membership.clone();
            self.tasks.spawn(async move { Completion::Hop((from, to), membership.measure_hop(from, to).await) });
        }
        for (from, to) in path_checks {
            let membership = self.membership.clone();
            self.tasks.spawn(async move { Completion::PathCheck((from, to), membership.check_path(from, to).await) });
        }
        if committed.is_some() {
            self.publish_state(&self.node.build_enforced_state());
        }
        if let Some(view) = view.filter(|view| *view != **self.view.borrow()) {
            self.view.send_replace(Arc::new(view));
        }
        for (request_id, result) in results {
            // The caller may have given up.
            let _ = self.replies.remove(&request_id).map(|reply| reply.send(result));
        }
        deadline
    }

    fn publish_state(&self, state: &State) {
        self.membership.set_beacon(state.version.into());
        self.transport.set_admission(state.build_admission(self.transport.get_credentials().secret));
    }

    fn handle_completion(&mut self, completion: Completion) {
        let now = self.clock.get_time();
        match completion {
            Completion::Write(storage, result) => {
                let was_failing = std::mem::replace(&mut self.has_write_failed, result.is_err());
                if let (Err(error), false) = (&result, was_failing) {
                    tracing::warn!(
                        "cannot write {}, so this node does not vote: {error}",
                        storage.get_path().display()
                    );
                }
                self.storage = Some(storage);
                self.node.handle_write_result(now, result.is_ok());
            }
            Completion::PathCheck(hop, result) => self.node.handle_path_check(hop, result),
            Completion::Plan(outcome) => self.node.handle_plan_outcome(now, *outcome),
            Completion::Hop(hop, result) => self.node.handle_hop_result(now, hop, result),
        }
    }
}

pub fn get_unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_secs())
}

/// Whether the calling thread runs planner jobs, whose panics it catches.
pub fn is_planner_thread() -> bool {
    std::thread::current().name() == Some(PLANNER_THREAD_NAME)
}

fn spawn_planner_thread() -> JobSender {
    let (sender, jobs): (JobSender, _) = std::sync::mpsc::channel();
    let run_jobs = move || {
        for (job, reply) in jobs {
            let is_pool_report = job.is_pool_report();
            _ = reply.send(job.run_and_catch_panic());
            // One follows every change, and the allocator would keep the peak memory of both threads.
            if is_pool_report {
                layerpool_platform::release_free_heap();
            }
        }
    };
    std::thread::Builder::new().name(PLANNER_THREAD_NAME.into()).spawn(run_jobs).expect("the planner thread starts");
    sender
}
