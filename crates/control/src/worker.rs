//! Makes a node run exactly its part of the committed state: its stages of every deployment, and its drafter.
//!
//! `WorkerCore` performs no I/O. Its driver calls `set_view`, `set_conditions` and `handle_event` as inputs arrive. After
//! each, and at `get_deadline`, it carries out the effects of `advance_time` in order, and publishes `build_report`.
//!
//! ```text
//!            ┌───────────── refused, preempted or failed ──────────────┐
//!            ▼                                                         │
//!          Idle ──► Fetching ──► Waiting ◄──► Reserving ──► Loading ──► Running
//! ```

mod assignment;
mod task;
#[cfg(test)]
mod tests;

pub use assignment::{Assignment, TaskId};

use crate::ControlView;
use assignment::list_assignments;
use layerpool_planner::{compute_node_bytes, get_usable_bytes, sum_assigned_bytes};
use layerpool_types::{
    Availability, Chain, ChainPhase, ChainReport, ContentHash, DrafterOutcome, ModelProfile, NodeId, ShardKey,
    WorkerReport, format_size,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use task::{State, Task};

/// A fetch that averages less than `MIN_PATH_BITS_PER_SECOND` for this long has its paths checked.
pub const FETCH_CHECK_INTERVAL: Duration = Duration::from_secs(4);
/// How often a running drafter's driver looks for a link, and the worker for the drafter's progress.
pub const DRAFTER_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A failure keeps the draft model off this node for this long, also if the leader assigns it again.
const DRAFTER_FAILURE_PERIOD: Duration = Duration::from_secs(120);

/// One run of a task, from `Effect::Fetch` to `Effect::Stop`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct AttemptId(u64);

/// What the driver does for an attempt. Any step may end in `Event::Failed`.
#[derive(Clone, Debug, PartialEq)]
pub enum Effect {
    /// Check the chain against the model's manifest and copy its shards to the disk, ending in `Event::Fetched`.
    /// With `inherits_shards`, keep those that an older chain has in memory there until `Event::Reserved`.
    Fetch {
        assignment: Arc<Assignment>,
        inherits_shards: bool,
    },
    /// Test the paths to the holders of the missing shards, ending in `Event::PathsChecked`.
    CheckPaths,
    /// Charge all memory of the attempt, ending in `Event::Reserved` or `Event::Denied`.
    Reserve {
        budget_bytes: u64,
    },
    /// Read the pinned weights of the shards into memory, with one `Event::ShardLoaded` for each, and fill the caches of
    /// their experts.
    Load,
    /// Run the stages or the drafter, and send `Event::StagesChanged` or `Event::DrafterChecked` from then on.
    Start,
    SetPhase(ChainPhase),
    /// Cancel the attempt and free its memory. `Event::Released` follows if `Event::Reserved` was sent.
    Stop,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    FetchProgress {
        done_bytes: u64,
        total_bytes: u64,
    },
    /// `problem` is present if every path has failed.
    PathsChecked {
        problem: Option<String>,
    },
    /// `profile` is that of the model's own manifest.
    Fetched {
        profile: Arc<ModelProfile>,
    },
    Reserved,
    Denied {
        missing_bytes: u64,
    },
    ShardLoaded(ShardKey),
    /// What the caches of the loaded shards have yet to read. It precedes an `Event::ShardLoaded` that raises it.
    FillProgress {
        unfilled_bytes: u64,
    },
    /// Always `ChainReport::Loaded`.
    StagesChanged(ChainReport),
    DrafterChecked {
        has_link: bool,
    },
    /// With `is_corrupt_shard`, the store has dropped the shard, so the next attempt fetches it again.
    Failed {
        reason: String,
        is_corrupt_shard: bool,
    },
    Released,
}

/// The state of the node's machine.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Conditions {
    pub availability: Availability,
    pub budget_bytes: u64,
    /// The memory of all attempts, including stopped ones that have not released it.
    pub charged_bytes: u64,
    /// The compute thread hangs.
    pub is_stalled: bool,
}

struct DrafterFailure {
    model: ContentHash,
    reason: String,
    end_time: Duration,
}

pub struct WorkerCore {
    node: NodeId,
    conditions: Conditions,
    tasks: BTreeMap<TaskId, Task>,
    /// The attempts of tasks that have left the view.
    removed_attempts: Vec<AttemptId>,
    /// The attempts between `Event::Reserved` and `Event::Released`.
    charged_attempts: BTreeSet<AttemptId>,
    last_attempt: AttemptId,
    drafter_failure: Option<DrafterFailure>,
}

impl WorkerCore {
    pub fn new(node: NodeId, conditions: Conditions) -> Self {
        let (tasks, removed_attempts, charged_attempts, last_attempt) = Default::default();
        Self { node, conditions, tasks, removed_attempts, charged_attempts, last_attempt, drafter_failure: None }
    }

    /// Ignores an unconfirmed `view`, unless it says that this node was removed, and so has no chains.
    pub fn set_view(&mut self, view: &ControlView) {
        if !view.is_confirmed && !view.is_removed {
            return;
        }
        let mut previous = std::mem::take(&mut self.tasks);
        for (assignment, demand) in list_assignments(view, self.node) {
            let id = assignment.id;
            let mut task = match previous.remove(&id) {
                Some(task) if task.assignment.chain == assignment.chain => task,
                replaced => {
                    self.removed_attempts.extend(replaced.and_then(|task| task.attempt));
                    Task::new(assignment, demand)
                }
            };
            task.demand = demand;
            self.tasks.insert(id, task);
        }
        self.removed_attempts.extend(previous.into_values().filter_map(|task| task.attempt));
        let draft_model = self.tasks.get(&TaskId::Drafter).map(|task| task.assignment.chain.model);
        self.drafter_failure.take_if(|failure| draft_model.is_some_and(|model| model != failure.model));
    }

    pub fn set_conditions(&mut self, conditions: Conditions) {
        self.conditions = conditions;
        self.tasks.values_mut().for_each(Task::handle_memory_change);
    }

    /// Events of a stopped attempt count only for its memory.
    pub fn handle_event(&mut self, attempt: AttemptId, event: Event) {
        match event {
            Event::Reserved => assert!(self.charged_attempts.insert(attempt), "{attempt:?} has reserved twice"),
            Event::Released => {
                assert!(self.charged_attempts.remove(&attempt), "{attempt:?} has released no reservation");
                return self.tasks.values_mut().for_each(Task::handle_memory_change);
            }
            _ => {}
        }
        if let Some(task) = self.tasks.values_mut().find(|task| task.attempt == Some(attempt)) {
            task.handle_event(event);
        }
    }

    pub fn advance_time(&mut self, now: Duration) -> Vec<(AttemptId, Effect)> {
        let mut effects = Vec::new();
        self.drafter_failure.take_if(|failure| now >= failure.end_time);
        // Whether a task is preempted depends on the tasks before it.
        let mut ids = Vec::from_iter(self.tasks.keys().copied());
        ids.sort_by_key(|id| std::cmp::Reverse(self.tasks[id].get_priority()));
        for id in ids {
            self.advance_task(now, id, &mut effects);
        }
        // New attempts start before old ones stop, so that they can inherit resident shards.
        effects.extend(self.removed_attempts.drain(..).map(|attempt| (attempt, Effect::Stop)));
        let is_stopped = |attempt: &AttemptId| self.tasks.values().all(|task| task.attempt != Some(*attempt));
        let is_releasing = self.charged_attempts.iter().any(is_stopped);
        for task in self.tasks.values_mut() {
            // The leader drains an older chain for this report, which memory that is about to be free does not justify.
            if matches!(task.state, State::Waiting { is_due: false, .. }) && !is_releasing {
                task.report = ChainReport::WaitingForMemory;
            }
        }
        self.check_invariants();
        effects
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        let failure_end_time = self.drafter_failure.as_ref().map(|failure| failure.end_time);
        self.tasks.values().filter_map(|task| task.deadline).chain(failure_end_time).min()
    }

    pub fn has_tasks(&self) -> bool {
        !self.tasks.is_empty()
    }

    pub fn build_report(&self) -> WorkerReport {
        let get_report = |(id, task): (&TaskId, &Task)| match id {
            TaskId::Chain(id) => Some((*id, task.report.clone())),
            TaskId::Drafter => None,
        };
        self.tasks.iter().filter_map(get_report).collect()
    }

    /// The value for `NodeFacts::drafter_outcome`.
    pub fn build_drafter_outcome(&self) -> Option<(ContentHash, DrafterOutcome)> {
        if let Some(DrafterFailure { model, reason, .. }) = &self.drafter_failure {
            return Some((*model, DrafterOutcome::Failed(reason.clone())));
        }
        let task = self.tasks.get(&TaskId::Drafter)?;
        matches!(task.state, State::Running { has_started: true, .. })
            .then_some((task.assignment.chain.model, DrafterOutcome::Loaded))
    }

    fn advance_task(&mut self, now: Duration, id: TaskId, effects: &mut Vec<(AttemptId, Effect)>) {
        let (refusal, is_preempted) = (self.find_refusal(&self.tasks[&id]), self.is_preempted(&self.tasks[&id]));
        let task = self.tasks.get_mut(&id).expect("the caller has listed the task");
        if let Some(reason) = task.advance_failure(now, self.conditions.is_stalled, effects)
            && id == TaskId::Drafter
        {
            let (model, end_time) = (task.assignment.chain.model, now + DRAFTER_FAILURE_PERIOD);
            self.drafter_failure = Some(DrafterFailure { model, reason, end_time });
        }
        if let Some(reason) = refusal {
            task.stop_attempt(State::Idle, ChainReport::Refused { reason }, effects);
        } else if is_preempted && task.has_fetched() {
            task.stop_attempt(State::Preempted, ChainReport::WaitingForMemory, effects);
        } else if task.can_start() && !self.conditions.is_stalled {
            self.last_attempt.0 += 1;
            task.start_attempt(now, self.last_attempt, effects);
        } else {
            task.advance_attempt(now, self.conditions.budget_bytes, effects);
        }
    }

    /// Why `task` must neither fetch nor hold memory now.
    fn find_refusal(&self, task: &Task) -> Option<String> {
        let Conditions { availability, budget_bytes, charged_bytes, .. } = self.conditions;
        let is_drafter = task.assignment.id == TaskId::Drafter;
        match availability {
            _ if is_drafter && self.drafter_failure.is_some() => return Some("it has failed recently".into()),
            _ if task.assignment.is_backup() => return None,
            Availability::Paused => return Some("its owner paused it".into()),
            Availability::MemoryPressure => return Some("its machine is short of memory".into()),
            Availability::Available | Availability::OnBattery | Availability::Draining => {}
        }
        let assigned_bytes = match (is_drafter, task.has_memory()) {
            (true, _) => charged_bytes,
            // For a loaded chain, a lower budget is only a request for a new plan.
            (false, true) => return None,
            (false, false) => {
                let is_active = |task: &Task| task.demand.phase == ChainPhase::Active;
                let others = self.tasks.values().filter(|other| {
                    is_active(task)
                        && is_active(other)
                        && other.assignment.id != task.assignment.id
                        && other.demand.deployment_index <= task.demand.deployment_index
                });
                let chains: Vec<&Chain> = others.chain([task]).map(|each| &*each.assignment.chain).collect();
                compute_node_bytes(task.assignment.profile.as_ref()?, &chains, self.node)
            }
        };
        (assigned_bytes > get_usable_bytes(budget_bytes)).then(|| {
            let (assigned, budget) = (format_size(assigned_bytes), format_size(budget_bytes));
            format!("its assignment of {assigned} does not fit its budget of {budget}")
        })
    }

    /// Whether a task that outranks `task` lacks no more memory than those that it outranks are assigned. Their
    /// assignments count whether they are loaded or not, so that the result outlasts the preemption.
    fn is_preempted(&self, task: &Task) -> bool {
        self.tasks.values().filter(|other| other.outranks(task)).any(|other| {
            let outranked = self.tasks.values().filter(|each| other.outranks(each));
            let stages = outranked.flat_map(|each| &each.assignment.chain.stages);
            other.get_missing_bytes().is_some_and(|byte_count| byte_count <= sum_assigned_bytes(stages, self.node))
        })
    }

    fn check_invariants(&self) {
        for (id, task) in &self.tasks {
            let is_charged = task.attempt.is_some_and(|attempt| self.charged_attempts.contains(&attempt));
            assert_eq!(task.has_memory(), is_charged, "{id:?} loads or runs exactly while its memory is charged");
            let must_yield = self.conditions.availability.has_freed_memory() || self.is_preempted(task);
            assert!(!(task.has_memory() && must_yield), "{id:?} holds memory that it must yield");
            let is_loaded = matches!(task.report, ChainReport::Loaded { .. });
            assert!(!is_loaded || matches!(task.state, State::Running { .. }), "{id:?} is reported as loaded");
        }
    }
}
