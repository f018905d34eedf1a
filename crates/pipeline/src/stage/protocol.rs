//! The ring protocol of one stage. It is handed the time and a seed, and performs no I/O.
//!
//! Inputs are the `handle_*` methods. After each, call `poll_action` until it returns `None`, carry the actions out in
//! that order, and then read `poll_timeout` and `get_status`.
//!
//! Each stage keeps a link to the next, and the last to the first. The first stage sends `Begin` with a random
//! incarnation and serves once it returns. A stage whose inbound link ends or is replaced may have missed frames, so it
//! forgets its sessions and sends `Broken`, which makes the first stage suspend its streams and begin again. A `Broken`
//! can be lost only on another link that fails, whose receiver then sends its own. Should work get lost in any other
//! way, an `Audit` of it comes back without finding it, which also ends the incarnation.
//!
//! The members of a group also keep links to each other, which end an incarnation like those of the ring. A member holds
//! `Begin` back while the link from another is closed, so a chain that is linked has all of its links. The first member
//! sends a decode work to all others at once. Each passes a chunk to the next on receipt, so that no link carries it twice.
//! The last member sends the result.
//!
//! Confirmed pages outlast an incarnation, unless `Begin` returns with another `CacheIdentity` than before.

mod replay;
mod streams;
#[cfg(test)]
mod tests;

use super::{
    leases::{LeaseQuery, LeaseTable, Leases},
    request_table::RequestTable,
    retained_rows::{PinnedRows, RetainedRows},
};
use crate::{
    executor::{ExecutorCommand, Submission, WorkInput},
    ring::{
        frame::{
            Audit, CacheIdentity, Fence, Frame, MemberMessage, PageMessage, RestoreRequest, RestoreResult,
            SnapshotRestoreRequest, Verdict, Work,
        },
        link::StageAddress,
        resequencer::Resequencer,
    },
    scheduler::{Output, Scheduler, SchedulerConfig},
};
use layerpool_types::{ChainPhase, DrafterKind, GenerationEvent, Share, StreamSummary};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    time::{Duration, Instant},
};

/// Work that has been in flight this long is audited, and again at this interval.
const AUDIT_INTERVAL: Duration = Duration::from_secs(2);
const RESUMPTION_PERIOD: Duration = Duration::from_secs(5);
const SUSPENSION_PERIOD: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    /// The first stage looks for overdue work.
    Audit,
    /// Routers have had their time to resume streams whose leases a restart of the first stage has lost.
    Resumption,
    /// A suspension of admission ends, so that a chain recovers by itself if the node that asked is killed or resumed.
    Suspension,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StageStatus {
    /// At the first stage: the whole ring shares an incarnation. Elsewhere: this stage has one.
    pub is_linked: bool,
    pub streams: Option<StreamSummary>,
    /// No stream has a lease, and the first stage grants none.
    pub is_idle: bool,
    /// At the first stage: the chain is draining and idle.
    pub is_drained: bool,
    pub load: layerpool_types::ChainUsage,
}

pub enum Action {
    /// To the next stage.
    SendFrame(Frame),
    /// With the receiver's stage index.
    SendToMember(usize, MemberMessage),
    Execute(ExecutorCommand),
    /// An output of the first stage's scheduler for a client, the statistics or the page store. Any stage has `Pages`.
    Output(Output),
    /// Answered by `handle_lease_reply`, unless the router is silent.
    QueryRouter(LeaseQuery),
    /// For `StageConfig::stored_leases` of this stage's next start.
    StoreLeases(Leases),
}

/// Answers `Output::FindPages`, `FindSnapshots` or `PageMessage::Restored`, unless an `ExecutorCommand::Reset` has followed that.
pub enum PageOutcome {
    Found { slot: u32, token_count: usize },
    FoundSnapshots { slot: u32, is_stored: Vec<bool> },
    Restored { own: RestoreResult, previous: RestoreResult },
}

pub struct StageConfig {
    pub address: StageAddress,
    pub stage_count: usize,
    pub layers: Range<u32>,
    pub share: Share,
    pub retained_rows: RetainedRows,
    /// The stage indexes of the other members of its group.
    pub peer_members: Vec<usize>,
    /// Only the first stage runs a scheduler.
    pub scheduler: SchedulerConfig,
    pub stored_leases: Leases,
    /// Must differ at each start.
    pub seed: u64,
}

pub struct StageProtocol {
    address: StageAddress,
    is_last: bool,
    layers: Range<u32>,
    share: Share,
    retained_rows: RetainedRows,
    /// By slot, from a restore until the first work after its replay.
    pinned_rows: BTreeMap<u32, PinnedRows>,
    /// The stage indexes of the other members of its group.
    peer_members: Vec<usize>,
    /// The members whose link into this stage is not open.
    unlinked_members: BTreeSet<usize>,
    /// Present at the first stage.
    requests: Option<RequestTable>,
    /// The plan to which a request belongs if it gets its first token now.
    plan_epoch: u64,
    /// The plan, the phase or the requests have changed since the latest `RequestTable::update_requests`.
    has_outdated_requests: bool,
    leases: LeaseTable,
    /// The `may_grant` of the latest `Frame::Leases` of this incarnation that the stage has sent or received.
    may_grant: Option<bool>,
    /// This process has had other stages' leases. Only then may the first stage's replace theirs.
    has_received_leases: bool,
    fence: Option<Fence>,
    /// The scheduler whose pages this stage holds, and this stage's term of the digest.
    cache_identity: CacheIdentity,
    /// By slot, for this incarnation.
    resequencers: BTreeMap<u32, Resequencer>,
    /// The work that the latest audit did not find.
    missing_work: Option<(Instant, Audit)>,
    timers: BTreeMap<Timer, Instant>,
    random: StdRng,
    actions: VecDeque<Action>,
}

impl StageProtocol {
    pub fn new(config: StageConfig, now: Instant) -> Self {
        let (mut random, mut leases) = (StdRng::seed_from_u64(config.seed), LeaseTable::default());
        leases.adopt_leases(config.stored_leases, now);
        let is_first = config.address.stage_index == 0;
        let timers = [(Timer::Audit, now + AUDIT_INTERVAL), (Timer::Resumption, now + RESUMPTION_PERIOD)];
        Self {
            address: config.address,
            is_last: config.address.stage_index + 1 == config.stage_count,
            layers: config.layers,
            share: config.share,
            retained_rows: config.retained_rows,
            pinned_rows: BTreeMap::new(),
            unlinked_members: config.peer_members.iter().copied().collect(),
            peer_members: config.peer_members,
            requests: is_first.then(|| RequestTable::new(config.address.chain, config.scheduler)),
            plan_epoch: config.address.chain.epoch,
            has_outdated_requests: false,
            leases,
            may_grant: None,
            has_received_leases: false,
            fence: None,
            cache_identity: CacheIdentity { scheduler_id: random.random(), digest: random.random() },
            resequencers: BTreeMap::new(),
            missing_work: None,
            timers: timers.into_iter().filter(|_| is_first).collect(),
            random,
            actions: VecDeque::new(),
        }
    }

    pub fn get_fence(&self) -> Option<Fence> {
        self.fence
    }

    /// `None` at a later stage. A change counts as an input.
    pub fn get_scheduler_mut(&mut self) -> Option<&mut Scheduler> {
        self.requests.as_mut().map(|requests| &mut requests.scheduler)
    }

    pub fn get_status(&self) -> StageStatus {
        let scheduler = self.requests.as_ref().map(|requests| &requests.scheduler);
        let is_idle = self.leases.get_leases().is_empty() && !self.may_grant_leases();
        StageStatus {
            is_linked: scheduler.map_or(self.fence.is_some(), Scheduler::is_linked),
            streams: self.summarize_streams(),
            is_idle,
            is_drained: is_idle
                && self.requests.as_ref().and_then(RequestTable::get_phase) == Some(ChainPhase::Draining),
            load: scheduler.map(Scheduler::get_load).unwrap_or_default(),
        }
    }

    pub fn poll_action(&mut self, now: Instant) -> Option<Action> {
        if self.actions.is_empty() {
            self.update_requests(now);
            // A lease precedes its stream's work around the ring, so every stage has it before the first token exists.
            let output = self.requests.as_mut().and_then(|requests| requests.poll_output(&mut self.leases));
            self.publish_leases();
            if let Some(output) = output {
                self.dispatch_output(output, now);
            }
        }
        self.actions.pop_front()
    }

    /// When to call `handle_timeout`.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let scheduler_deadline = self.requests.as_ref().and_then(|requests| requests.scheduler.poll_timeout());
        self.timers.values().copied().chain(self.leases.poll_timeout()).chain(scheduler_deadline).min()
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        self.get_scheduler_mut().into_iter().for_each(|scheduler| scheduler.handle_timeout(now));
        if self.timers.get(&Timer::Audit).is_some_and(|deadline| now >= *deadline) {
            self.timers.insert(Timer::Audit, now + AUDIT_INTERVAL);
            let overdue_work = self.find_oldest_work().filter(|(issued_at, _)| now - *issued_at > AUDIT_INTERVAL);
            if let Some((fence, (_, audit))) = self.fence.zip(overdue_work) {
                self.execute_command(ExecutorCommand::Audit(fence, audit));
            }
        }
        self.timers.retain(|_, deadline| now < *deadline);
        if self.leases.poll_timeout().is_some_and(|deadline| now >= deadline) {
            self.actions.extend(self.leases.handle_timeout(now).into_iter().map(Action::QueryRouter));
        }
    }

    /// A frame from the inbound link, or `MemberMessage::take_work_frame`.
    pub fn handle_frame(&mut self, frame: Frame, now: Instant) {
        let is_new_incarnation = matches!(frame, Frame::Begin(..)) && self.requests.is_none();
        // Frames of an earlier incarnation are still on their way after every reset.
        let is_stale = frame.get_fence().is_some_and(|fence| self.fence != Some(fence)) && !is_new_incarnation;
        if is_stale {
            return;
        }
        let Some((slot, id)) = frame.get_work_id() else { return self.handle_ordered_frame(frame, now) };
        self.resequencers.entry(slot).or_default().insert_frame(id, frame);
        while let Some(frame) = self.resequencers.get_mut(&slot).and_then(Resequencer::pop_frame) {
            self.handle_ordered_frame(frame, now);
        }
    }

    fn handle_ordered_frame(&mut self, frame: Frame, now: Instant) {
        match (frame, self.get_scheduler_mut()) {
            (Frame::Broken { reason }, _) => self.handle_break(reason, now),
            (Frame::Begin(fence, identity, leases), None) => {
                if fence.chain == self.address.chain {
                    self.begin_incarnation(fence, identity, leases, now);
                }
            }
            (Frame::Begin(_, identity, leases), Some(scheduler)) => {
                scheduler.handle_linked(identity.digest, now);
                if !std::mem::replace(&mut self.has_received_leases, true) {
                    self.leases.adopt_leases(leases, now);
                }
            }
            (Frame::Work(fence, work, activations), None) => {
                self.distribute_work(fence, &work, &activations);
                self.submit_work(work, WorkInput::Activations(activations), now)
            }
            (Frame::Completion(fence, completion), Some(scheduler)) => {
                if let Err(error) = scheduler.handle_completion(completion, now) {
                    self.handle_violation(fence, error.to_string(), now);
                }
            }
            (Frame::Drafts(_, slot, run), Some(scheduler)) => {
                scheduler.handle_drafts(slot, DrafterKind::PredictionLayer, run, now)
            }
            (Frame::Pages(_, message), _) => self.handle_page_message(message),
            (Frame::Verdict(_, verdict), None) => self.apply_verdict(verdict),
            (Frame::Flush(_, slot), None) => self.execute_command(ExecutorCommand::Flush(slot)),
            (Frame::Flush(_, slot), Some(scheduler)) => scheduler.handle_flushed_slot(slot, now),
            (Frame::Audit(fence, audit), None) => self.execute_command(ExecutorCommand::Audit(fence, audit)),
            (Frame::Audit(_, audit), Some(_)) => self.finish_audit(audit, now),
            (Frame::Leases { leases, may_grant, .. }, None) => {
                self.leases.replace_leases(leases);
                self.forward_leases(may_grant);
            }
            (Frame::SuspendAdmission, _) => self.handle_suspension(now),
            (Frame::Work(..) | Frame::Verdict(..) | Frame::Leases { .. }, Some(_))
            | (Frame::Completion(..) | Frame::Drafts(..), None) => {}
        }
    }

    /// A decode frame that arrived as datagrams. Returns whether to acknowledge it.
    pub fn handle_datagram_frame(&mut self, frame: Frame, now: Instant) -> bool {
        // A copy of this node's process can get the datagrams, but never has this incarnation.
        let is_current = self.fence.is_some() && frame.get_fence() == self.fence;
        if is_current {
            self.handle_frame(frame, now);
        }
        is_current
    }

    /// A link of the ring has ended or was replaced, so frames may be lost.
    pub fn handle_break(&mut self, reason: String, now: Instant) {
        tracing::debug!(epoch = self.address.chain.epoch, reason, "incarnation ended");
        if let Some(scheduler) = self.get_scheduler_mut() {
            scheduler.handle_broken(&reason);
            let fence = Fence { chain: self.address.chain, incarnation: self.random.random() };
            self.begin_incarnation(fence, CacheIdentity { digest: 0, ..self.cache_identity }, Leases::new(), now);
        } else {
            self.set_fence(None, now);
            self.actions.push_back(Action::SendFrame(Frame::Broken { reason }));
        }
    }

    /// The link from the member `stage_index` has opened, or has ended with `result`'s reason. Either may lose messages.
    pub fn handle_member_link(&mut self, stage_index: usize, result: Result<(), String>, now: Instant) {
        let link = format!("the link from stage {stage_index} into stage {}", self.address.stage_index);
        let reason = match result {
            Ok(()) => {
                self.unlinked_members.remove(&stage_index);
                format!("{link} was reopened")
            }
            Err(reason) => {
                self.unlinked_members.insert(stage_index);
                format!("{link} failed: {reason}")
            }
        };
        self.handle_break(reason, now);
    }

    /// The stage has refused work or a completion of the incarnation `fence`, so its pages may be wrong.
    pub fn handle_violation(&mut self, fence: Fence, reason: String, now: Instant) {
        tracing::error!(?fence, reason, "a stage refused a frame");
        if self.fence == Some(fence) {
            self.cache_identity.digest = self.random.random();
            self.handle_break(reason, now);
        }
    }

    /// A first stage that is absent now would use its idle pages until it learns of the command. The other digest makes it
    /// drop them when the ring links again.
    pub fn clear_cache(&mut self) {
        match self.get_scheduler_mut() {
            Some(scheduler) => scheduler.clear_cache(),
            None => self.cache_identity.digest = self.random.random(),
        }
    }

    pub fn handle_page_outcome(&mut self, outcome: PageOutcome, now: Instant) {
        match (outcome, self.get_scheduler_mut()) {
            (PageOutcome::Found { slot, token_count }, Some(scheduler)) => {
                scheduler.handle_found_pages(slot, token_count, now)
            }
            (PageOutcome::FoundSnapshots { slot, is_stored }, Some(scheduler)) => {
                scheduler.handle_found_snapshots(slot, &is_stored, now)
            }
            (PageOutcome::Restored { own, previous }, _) => {
                let result = self.combine_restore_results(own, previous);
                match self.get_scheduler_mut() {
                    Some(scheduler) => scheduler.handle_restored_pages(result, now),
                    None => self.send_restore_result(result),
                }
            }
            (PageOutcome::Found { .. } | PageOutcome::FoundSnapshots { .. }, None) => {}
        }
    }

    fn dispatch_output(&mut self, mut output: Output, now: Instant) {
        if let Output::Event(_, GenerationEvent::Started { epoch, .. }) = &mut output {
            *epoch = self.plan_epoch;
        }
        match output {
            Output::Work(work, tokens) => self.submit_work(work, WorkInput::Tokens(tokens), now),
            Output::Verdict(verdict) => self.apply_verdict(verdict),
            Output::Flush { slot } => self.execute_command(ExecutorCommand::Flush(slot)),
            Output::Pages(
                message @ (PageMessage::Restore(RestoreRequest { slot, .. })
                | PageMessage::RestoreSnapshot(SnapshotRestoreRequest { slot, .. })),
            ) => {
                self.handle_page_message(message);
                self.send_restore_result(RestoreResult { slot, page_count: u32::MAX, ..RestoreResult::default() });
            }
            Output::Pages(message) => self.handle_page_message(message),
            output => self.actions.push_back(Action::Output(output)),
        }
    }

    fn execute_command(&mut self, command: ExecutorCommand) {
        self.actions.push_back(Action::Execute(command));
    }

    /// Sends a frame that ends at the last stage.
    fn forward_frame(&mut self, build_frame: impl FnOnce(Fence) -> Frame) {
        self.actions.extend(self.fence.filter(|_| !self.is_last).map(build_frame).map(Action::SendFrame));
    }

    fn distribute_work(&mut self, fence: Fence, work: &Work, activations: &[f32]) {
        let next_index = self.address.stage_index + 1;
        if !work.is_decode() && self.peer_members.contains(&next_index) {
            self.forward_frame(|fence| Frame::Work(fence, work.clone(), activations.to_vec()));
        } else if self.peer_members.iter().min() == Some(&next_index) {
            let message = MemberMessage::from_work(fence, work, activations);
            self.actions.extend(self.peer_members.iter().map(|&index| Action::SendToMember(index, message.clone())));
        }
    }

    fn submit_work(&mut self, work: Work, input: WorkInput, received_at: Instant) {
        let input = self.select_input(&work, input);
        self.execute_command(ExecutorCommand::Submit(Submission { work, input, received_at }));
    }

    fn apply_verdict(&mut self, verdict: Verdict) {
        // The frame is queued first, so that it precedes the executor's `Flush`.
        self.forward_frame(|fence| Frame::Verdict(fence, verdict));
        self.resequencers.entry(verdict.slot).or_default().skip_to_branch(verdict.next_id.branch);
        self.execute_command(ExecutorCommand::ApplyVerdict(verdict));
    }

    fn handle_page_message(&mut self, message: PageMessage) {
        if let PageMessage::Restore(request) = &message {
            self.pin_retained_rows(request);
        }
        if !matches!(message, PageMessage::Restored(_)) {
            self.forward_frame(|fence| Frame::Pages(fence, message.clone()));
        }
        self.actions.push_back(Action::Output(Output::Pages(message)));
    }

    fn send_restore_result(&mut self, result: RestoreResult) {
        self.actions
            .extend(self.fence.map(|fence| Action::SendFrame(Frame::Pages(fence, PageMessage::Restored(result)))));
    }

    fn find_oldest_work(&self) -> Option<(Instant, Audit)> {
        self.requests.as_ref()?.scheduler.find_oldest_work()
    }

    /// An audit can overtake a datagram that is being repeated, so work is lost only if two in a row miss it.
    fn finish_audit(&mut self, audit: Audit, now: Instant) {
        let missing_work = self.find_oldest_work().filter(|work| work.1 == audit);
        if std::mem::replace(&mut self.missing_work, missing_work) == missing_work && missing_work.is_some() {
            tracing::error!(fence = ?self.fence, ?audit, "no stage holds work that is in flight");
            self.handle_break(format!("work of slot {} was lost between two stages", audit.slot), now);
        }
    }

    /// `previous` has the digest of the stages before this one, and `leases` has theirs.
    fn begin_incarnation(&mut self, fence: Fence, previous: CacheIdentity, mut leases: Leases, now: Instant) {
        if self.cache_identity.scheduler_id != previous.scheduler_id {
            self.cache_identity = CacheIdentity { digest: self.random.random(), ..previous };
        }
        if !self.unlinked_members.is_empty() {
            return self.set_fence(None, now);
        }
        self.set_fence(Some(fence), now);
        if self.requests.is_none() {
            leases.extend(self.leases.get_leases());
            // The first stage would otherwise admit requests as soon as `Begin` returns.
            if self.timers.contains_key(&Timer::Suspension) {
                self.actions.push_back(Action::SendFrame(Frame::SuspendAdmission));
            }
        }
        let digest = previous.digest.wrapping_add(self.cache_identity.digest);
        self.actions.push_back(Action::SendFrame(Frame::Begin(fence, CacheIdentity { digest, ..previous }, leases)));
    }

    fn set_fence(&mut self, fence: Option<Fence>, now: Instant) {
        (self.fence, self.may_grant) = (fence, None);
        self.resequencers.clear();
        self.pinned_rows.clear();
        self.execute_command(ExecutorCommand::Reset(fence));
        if self.requests.is_none() {
            self.leases.detach_all_leases(now);
        }
    }
}
