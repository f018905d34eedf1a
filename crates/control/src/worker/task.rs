//! The states through which one assignment passes.

use super::{
    Assignment, AttemptId, DRAFTER_CHECK_INTERVAL, Effect, Event, FETCH_CHECK_INTERVAL, TaskId, assignment::Demand,
};
use layerpool_planner::get_share_disk_bytes;
use layerpool_types::{ChainPhase, ChainReport, MIN_PATH_BITS_PER_SECOND, ShardSet};
use std::{sync::Arc, time::Duration};

/// How long a local failure, such as a full disk, is reported before the next attempt.
const RETRY_DELAY: Duration = Duration::from_secs(10);
/// A drafter fails after this many checks in which a chain expected drafts, and it neither fetched nor had a link.
const MAX_IDLE_CHECK_COUNT: u32 = 20;
/// Stages wait this long after their pinned weights for their caches of experts, so that a quick load ends before they
/// serve.
const FILL_TIMEOUT: Duration = Duration::from_millis(300);

type Effects = Vec<(AttemptId, Effect)>;

#[derive(Debug)]
pub(super) enum State {
    /// New or refused.
    Idle,
    Preempted,
    /// The attempt has failed, and has yet to be stopped.
    Failing {
        reason: String,
        is_corrupt_shard: bool,
    },
    /// Until `Task::deadline`.
    Failed,
    Fetching(Fetch),
    /// A backup is complete.
    Stored,
    /// `missing_bytes` is that of the latest denial. With `is_due`, the node's memory has changed since then.
    Waiting {
        missing_bytes: Option<u64>,
        is_due: bool,
    },
    Reserving {
        missing_bytes: Option<u64>,
        is_due: bool,
    },
    Loading {
        missing_shards: ShardSet,
        is_requested: bool,
        /// That of the latest `Event::FillProgress`.
        unfilled_bytes: u64,
    },
    /// `phase` is the one that the stages have been given.
    Running {
        has_started: bool,
        phase: Option<ChainPhase>,
    },
}

#[derive(Debug, Default)]
pub(super) struct Fetch {
    done_bytes: u64,
    total_bytes: u64,
    /// `done_bytes` at the latest check.
    checked_bytes: u64,
    is_checking_paths: bool,
    had_problem: bool,
    /// The report stays a refusal, so that the leader can plan around this node while the fetch continues.
    is_blocked: bool,
}

pub(super) struct Task {
    pub assignment: Arc<Assignment>,
    pub demand: Demand,
    pub state: State,
    pub attempt: Option<AttemptId>,
    pub report: ChainReport,
    /// Of the next check or retry.
    pub deadline: Option<Duration>,
    is_new: bool,
    idle_check_count: u32,
}

impl Task {
    pub fn new(assignment: Assignment, demand: Demand) -> Self {
        Self {
            assignment: assignment.into(),
            demand,
            state: State::Idle,
            attempt: None,
            report: ChainReport::Fetching { done_bytes: 0, total_bytes: 0 },
            deadline: None,
            is_new: true,
            idle_check_count: 0,
        }
    }

    /// For memory: an active chain has the highest, then a draining one, a pending one, and the drafter.
    pub fn get_priority(&self) -> u8 {
        match (self.assignment.id, self.demand.phase) {
            (TaskId::Drafter, _) => 0,
            (_, ChainPhase::Pending) => 1,
            (_, ChainPhase::Draining) => 2,
            (_, ChainPhase::Active) => 3,
        }
    }

    /// Whether this task may take the memory of `other`. Only the leader preempts a chain for another deployment.
    pub fn outranks(&self, other: &Self) -> bool {
        self.get_priority() > other.get_priority()
            && (other.assignment.id == TaskId::Drafter || other.demand.deployment_index == self.demand.deployment_index)
    }

    pub fn has_memory(&self) -> bool {
        matches!(self.state, State::Loading { .. } | State::Running { .. })
    }

    pub fn has_fetched(&self) -> bool {
        self.has_memory() || matches!(self.state, State::Preempted | State::Waiting { .. } | State::Reserving { .. })
    }

    pub fn can_start(&self) -> bool {
        self.attempt.is_none() && self.deadline.is_none()
    }

    pub fn get_missing_bytes(&self) -> Option<u64> {
        match self.state {
            State::Waiting { missing_bytes, .. } | State::Reserving { missing_bytes, .. } => missing_bytes,
            _ => None,
        }
    }

    pub fn handle_memory_change(&mut self) {
        if let State::Waiting { is_due, .. } | State::Reserving { is_due, .. } = &mut self.state {
            *is_due = true;
        }
    }

    pub fn handle_event(&mut self, event: Event) {
        match (&mut self.state, event) {
            (_, Event::Failed { reason, is_corrupt_shard }) => self.state = State::Failing { reason, is_corrupt_shard },
            (State::Fetching(fetch), Event::FetchProgress { done_bytes, total_bytes }) => {
                if done_bytes != fetch.done_bytes {
                    self.idle_check_count = 0;
                }
                (fetch.done_bytes, fetch.total_bytes) = (done_bytes, total_bytes);
            }
            (State::Fetching(fetch), Event::PathsChecked { problem }) => {
                // By the second check, gossip has shown whether the holder itself has failed.
                fetch.is_blocked = std::mem::replace(&mut fetch.had_problem, problem.is_some()) && problem.is_some();
                fetch.is_checking_paths = false;
                if let Some(reason) = problem.filter(|_| fetch.is_blocked) {
                    self.report = ChainReport::Refused { reason };
                }
            }
            (State::Fetching(_), Event::Fetched { profile }) => {
                Arc::make_mut(&mut self.assignment).profile.get_or_insert(profile);
                self.deadline = None;
                self.state = match self.assignment.is_backup() {
                    true => State::Stored,
                    false => State::Waiting { missing_bytes: None, is_due: true },
                };
            }
            // A denial that a change of the memory has overtaken says nothing.
            (&mut State::Reserving { missing_bytes, is_due: true }, Event::Denied { .. }) => {
                self.state = State::Waiting { missing_bytes, is_due: true };
            }
            (State::Reserving { .. }, Event::Denied { missing_bytes }) => {
                self.state = State::Waiting { missing_bytes: Some(missing_bytes), is_due: false };
            }
            (State::Reserving { .. }, Event::Reserved) => {
                self.state = State::Loading {
                    missing_shards: self.assignment.shards.clone(),
                    is_requested: false,
                    unfilled_bytes: 0,
                };
            }
            (State::Loading { missing_shards, .. }, Event::ShardLoaded(key)) => {
                assert!(missing_shards.remove(&key), "{key:?} is unassigned, or was loaded twice");
            }
            (State::Loading { unfilled_bytes, .. }, Event::FillProgress { unfilled_bytes: byte_count }) => {
                *unfilled_bytes = byte_count;
            }
            // `Effect::Start` has overtaken it.
            (State::Running { .. }, Event::FillProgress { .. }) => {}
            (State::Running { has_started, .. }, Event::StagesChanged(report)) => {
                (*has_started, self.report) = (true, report);
            }
            (State::Running { has_started, .. }, Event::DrafterChecked { has_link }) => {
                *has_started = true;
                if has_link {
                    self.idle_check_count = 0;
                }
            }
            (state, event) => panic!("{:?} cannot handle {event:?} in {state:?}", self.assignment.id),
        }
    }

    /// Stops a failed attempt, and ends the delay after one. Returns the reason of a new failure that may recur.
    pub fn advance_failure(&mut self, now: Duration, is_stalled: bool, effects: &mut Effects) -> Option<String> {
        let is_drafter = self.assignment.id == TaskId::Drafter;
        let is_due = self.deadline.is_some_and(|deadline| now >= deadline);
        if is_drafter && is_due {
            self.idle_check_count = if self.demand.expects_link { self.idle_check_count + 1 } else { 0 };
        }
        let (is_idle, idle_time) =
            (self.idle_check_count >= MAX_IDLE_CHECK_COUNT, DRAFTER_CHECK_INTERVAL * MAX_IDLE_CHECK_COUNT);
        let reason = match &self.state {
            State::Failed => {
                self.deadline.take_if(|_| is_due);
                return None;
            }
            State::Failing { reason, .. } => reason.clone(),
            State::Fetching(_) if is_idle => {
                format!("its download has stalled for {} s: run `layerpool doctor`", idle_time.as_secs())
            }
            State::Running { .. } if is_idle => {
                format!("no chain has reached it for {} s: run `layerpool doctor`", idle_time.as_secs())
            }
            _ if is_stalled => "its computation has made no progress for 60 s".into(),
            _ => return None,
        };
        match self.attempt {
            None => {}
            Some(_) if is_drafter => tracing::warn!("cannot run the draft model: {reason}"),
            Some(_) => tracing::warn!(epoch = self.assignment.chain.epoch, "cannot load this node's layers: {reason}"),
        }
        if matches!(self.state, State::Failing { is_corrupt_shard: true, .. }) {
            self.stop_attempt(State::Idle, ChainReport::Fetching { done_bytes: 0, total_bytes: 0 }, effects);
            return None;
        }
        self.stop_attempt(State::Failed, ChainReport::Refused { reason: reason.clone() }, effects);
        self.deadline = Some(now + RETRY_DELAY);
        Some(reason)
    }

    pub fn stop_attempt(&mut self, state: State, report: ChainReport, effects: &mut Effects) {
        effects.extend(self.attempt.take().map(|attempt| (attempt, Effect::Stop)));
        (self.state, self.report, self.deadline, self.is_new) = (state, report, None, false);
    }

    pub fn start_attempt(&mut self, now: Duration, attempt: AttemptId, effects: &mut Effects) {
        // The next attempt usually fails like the last, so the refusal stands until its first check.
        let is_blocked = matches!(self.state, State::Failed);
        (self.state, self.attempt) = (State::Fetching(Fetch { is_blocked, ..Fetch::default() }), Some(attempt));
        let inherits_shards = std::mem::take(&mut self.is_new);
        effects.push((attempt, Effect::Fetch { assignment: self.assignment.clone(), inherits_shards }));
        self.idle_check_count = 0;
        self.advance_attempt(now, 0, effects);
    }

    pub fn advance_attempt(&mut self, now: Duration, budget_bytes: u64, effects: &mut Effects) {
        let Some(attempt) = self.attempt else { return };
        let is_drafter = self.assignment.id == TaskId::Drafter;
        let is_check_due = self.deadline.take_if(|deadline| now >= *deadline).is_some();
        let effect = match &mut self.state {
            State::Fetching(fetch) => {
                let needs_path_check = is_check_due && !is_drafter && fetch.check_rate();
                if !fetch.is_blocked {
                    self.report =
                        ChainReport::Fetching { done_bytes: fetch.done_bytes, total_bytes: fetch.total_bytes };
                }
                if !fetch.is_checking_paths {
                    self.deadline
                        .get_or_insert(now + if is_drafter { DRAFTER_CHECK_INTERVAL } else { FETCH_CHECK_INTERVAL });
                }
                needs_path_check.then_some(Effect::CheckPaths)
            }
            &mut State::Waiting { missing_bytes, is_due: true } => {
                self.state = State::Reserving { missing_bytes, is_due: false };
                Some(Effect::Reserve { budget_bytes })
            }
            State::Loading { missing_shards, is_requested, unfilled_bytes } => {
                let profile = self.assignment.profile.as_ref().expect("`Event::Fetched` has a profile");
                let [total_bytes, missing_bytes] = [&self.assignment.shards, missing_shards].map(|keys| {
                    keys.iter()
                        .map(|&key| get_share_disk_bytes(profile, key, self.assignment.get_share(key)))
                        .sum::<u64>()
                });
                let mut done_bytes = (total_bytes - missing_bytes).saturating_sub(*unfilled_bytes);
                if let ChainReport::Loading { done_bytes: reported_bytes, .. } = self.report {
                    done_bytes = done_bytes.max(reported_bytes);
                }
                self.report = ChainReport::Loading { done_bytes, total_bytes };
                if !std::mem::replace(is_requested, true) {
                    Some(Effect::Load)
                } else if !missing_shards.is_empty() {
                    None
                } else if *unfilled_bytes == 0 || (is_check_due && !self.demand.awaits_full_caches) {
                    (self.state, self.idle_check_count) = (State::Running { has_started: false, phase: None }, 0);
                    self.deadline = None;
                    effects.push((attempt, Effect::Start));
                    return self.advance_attempt(now, budget_bytes, effects);
                } else {
                    self.deadline.get_or_insert(now + FILL_TIMEOUT);
                    None
                }
            }
            State::Running { has_started, .. } if is_drafter => {
                if *has_started {
                    self.deadline.get_or_insert(now + DRAFTER_CHECK_INTERVAL);
                }
                None
            }
            State::Running { phase, .. } => {
                // A draining stage returns its queue to the routers, which would find no other chain.
                let keeps_queue = self.demand.is_displaced
                    && *phase == Some(ChainPhase::Active)
                    && matches!(self.report, ChainReport::Loaded { streams: Some(streams), .. } if streams.has_streams);
                (!keeps_queue && phase.replace(self.demand.phase) != Some(self.demand.phase))
                    .then_some(Effect::SetPhase(self.demand.phase))
            }
            _ => None,
        };
        effects.extend(effect.map(|effect| (attempt, effect)));
    }
}

impl Fetch {
    /// Returns whether the fetch has been so slow since the last call that its paths are to be checked.
    fn check_rate(&mut self) -> bool {
        let min_bytes = MIN_PATH_BITS_PER_SECOND / 8 * FETCH_CHECK_INTERVAL.as_secs();
        self.is_checking_paths =
            self.done_bytes < std::mem::replace(&mut self.checked_bytes, self.done_bytes) + min_bytes;
        if !self.is_checking_paths {
            (self.had_problem, self.is_blocked) = (false, false);
        }
        self.is_checking_paths
    }
}
