//! Keeps the leader informed of this node's worker, and confirms the node's state after a restart.

use crate::{
    members::{Members, is_alive, list_live_peers},
    message::{Message, Outbox},
    state::{State, Version},
};
use layerpool_transport::compute_next_tick;
use layerpool_types::{Chain, ChainReport, NodeId, WorkerReport};
use std::{collections::BTreeSet, mem::discriminant, time::Duration};

pub const REPORT_INTERVAL: Duration = Duration::from_secs(3);
/// A report that changes only a byte count waits at most this long.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A leader that has not answered for this long is taken to be gone.
const LEADER_TIMEOUT: Duration = Duration::from_secs(6);
/// How long a restarted node waits for a leader before it confirms with the stages of a chain instead.
pub const STARTUP_PERIOD: Duration = Duration::from_secs(4);
/// A node that has slept and reaches nobody for this long is cut off, and serves from the state that it has.
const WAKE_TIMEOUT: Duration = Duration::from_secs(15);
/// A report that is overdue by this much shows that the process was suspended.
const MIN_SUSPENSION_DURATION: Duration = Duration::from_secs(1);
/// A report that names a further router waits at most this long, times the timeout factor.
const ROUTER_DELAY: Duration = Duration::from_millis(200);
/// The number of members that the only stage of a chain asks.
const WITNESS_COUNT: usize = 4;

pub struct Reporter {
    id: NodeId,
    start_id: u64,
    report: WorkerReport,
    sequence: u64,
    /// Of this node's committed state.
    version: Version,
    /// The leader and the term that the last report went to.
    recipient: Option<(NodeId, u64)>,
    send_due: Duration,
    timeout_factor: u32,
    /// When this node has to run next, unless it is suspended.
    run_due: Duration,
    suspension_count: u32,
    unanswered_count: u32,
    /// When to tell the voters that the first of the unanswered reports is still unanswered.
    alert_due: Option<Duration>,
    reply_time: Option<Duration>,
    /// The oldest version that a leader has called current since this process started.
    required_version: Option<Version>,
    /// Nodes that have shown since this process started that they know no newer state.
    witnesses: BTreeSet<NodeId>,
    /// When this process started or last woke.
    start_time: Duration,
    /// The node had confirmed its state before it slept.
    was_confirmed: bool,
    is_confirmed: bool,
}

impl Reporter {
    pub fn new(id: NodeId, start_id: u64) -> Self {
        Self {
            id,
            start_id,
            report: WorkerReport::new(),
            sequence: 0,
            version: Version::default(),
            recipient: None,
            send_due: Duration::ZERO,
            timeout_factor: 1,
            run_due: Duration::ZERO,
            suspension_count: 0,
            unanswered_count: 0,
            alert_due: None,
            reply_time: None,
            required_version: None,
            witnesses: [id].into(),
            start_time: Duration::ZERO,
            was_confirmed: false,
            is_confirmed: false,
        }
    }

    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    /// Witnesses may all be outdated, and a leader is not.
    pub fn is_confirmed_by_leader(&self) -> bool {
        self.required_version.is_some_and(|version| version <= self.version)
    }

    /// Forgets every reply, and reports at once.
    pub fn repeat_confirmation(&mut self, now: Duration) {
        self.was_confirmed |= std::mem::take(&mut self.is_confirmed);
        (self.reply_time, self.required_version, self.witnesses) = (None, None, [self.id].into());
        (self.start_time, self.send_due) = (now, now);
    }

    pub fn has_leader(&self, now: Duration, state: &State) -> bool {
        self.reply_time.is_some_and(|time| now < time + LEADER_TIMEOUT * state.get_timeout_factor())
    }

    pub fn get_deadline(&self) -> Duration {
        self.alert_due.unwrap_or(Duration::MAX).min(self.send_due)
    }

    pub fn set_report(&mut self, now: Duration, report: WorkerReport) {
        if report == self.report {
            return;
        }
        let select_delay = |(old, new): (&ChainReport, &ChainReport)| match new {
            _ if old.omit_samples() == new.omit_samples() && get_router_bits(new) & !get_router_bits(old) != 0 => {
                ROUTER_DELAY * self.timeout_factor
            }
            _ if old.omit_samples() == new.omit_samples() => REPORT_INTERVAL,
            ChainReport::Fetching { .. } | ChainReport::Loading { .. } if discriminant(old) == discriminant(new) => {
                PROGRESS_INTERVAL
            }
            _ => Duration::ZERO,
        };
        let delay = self.report.values().zip(report.values()).map(select_delay).min();
        let delay = delay.filter(|_| report.keys().eq(self.report.keys())).unwrap_or_default();
        self.send_due = self.send_due.min(now + delay);
        self.sequence += 1;
        self.report = report;
    }

    pub fn build_report(&mut self, now: Duration) -> Message {
        self.detect_suspension(now);
        Message::Report {
            start_id: self.start_id,
            sequence: self.sequence,
            report: self.report.clone(),
            version: self.version,
            suspension_count: self.suspension_count,
        }
    }

    fn detect_suspension(&mut self, now: Duration) {
        self.suspension_count += u32::from(now >= self.run_due + MIN_SUSPENSION_DURATION);
        self.run_due = self.run_due.max(now);
    }

    /// The caller runs this node again by `deadline`.
    pub fn set_run_deadline(&mut self, now: Duration, deadline: Duration) {
        self.detect_suspension(now);
        self.run_due = deadline.max(now);
    }

    pub fn handle_reply(&mut self, now: Duration, sequence: u64, version: Version) {
        self.reply_time = Some(now);
        self.required_version.get_or_insert(version);
        (self.unanswered_count, self.alert_due) = (0, None);
        if sequence == self.sequence {
            self.send_due = compute_next_tick(now, REPORT_INTERVAL);
        }
    }

    pub fn add_witness(&mut self, node: NodeId) {
        if !self.is_confirmed {
            self.witnesses.insert(node);
        }
    }

    pub fn advance_reporting(&mut self, now: Duration, state: &State, members: &Members, outbox: &mut Outbox) {
        self.is_confirmed |= self.required_version.is_some_and(|version| version <= state.version);
        self.is_confirmed |= self.was_confirmed && now >= self.start_time + WAKE_TIMEOUT;
        // A node that has drained may exit before its next periodic report.
        if std::mem::replace(&mut self.version, state.version) != state.version && state.has_retired_stage(self.id) {
            self.send_due = now;
        }
        self.timeout_factor = state.get_timeout_factor();
        let recipient = state.header.leader.map(|leader| (leader, state.version.term));
        if std::mem::replace(&mut self.recipient, recipient) != recipient {
            (self.send_due, self.unanswered_count, self.alert_due) = (now, 0, None);
        }
        let silence = RETRY_INTERVAL * state.get_timeout_factor();
        if let (Some(_), Some((leader, _))) = (self.alert_due.take_if(|due| now >= *due), recipient) {
            for voter in state.header.voters.iter_nodes().filter(|voter| *voter != leader) {
                outbox.send_message(voter, Message::LeaderSilent { leader, silence });
            }
        }
        if now < self.send_due {
            return;
        }
        self.unanswered_count += 1;
        if self.unanswered_count == 1 {
            self.alert_due = Some(now + silence);
        }
        self.send_due =
            now + (RETRY_INTERVAL * self.unanswered_count).min(MAX_RETRY_INTERVAL) * state.get_timeout_factor();
        if let Some((leader, _)) = recipient {
            outbox.send_message(leader, self.build_report(now));
        }
        if !self.is_confirmed && self.required_version.is_none() {
            match now >= self.start_time + STARTUP_PERIOD {
                true => self.confirm_with_stages(state, members, outbox),
                false => self.confirm_with_all_members(state, members, outbox),
            }
        }
    }

    /// The only voter leads only after it has waited for unknown members. If it is a stage, streams would wait as long.
    /// So it already serves once every member that it knows has shown that it has no newer state.
    fn confirm_with_all_members(&mut self, state: &State, members: &Members, outbox: &mut Outbox) {
        let is_shared = |chain: &Chain| {
            chain.stages.iter().any(|stage| stage.node == self.id)
                && chain.stages.iter().any(|stage| stage.node != self.id)
        };
        if !state.header.voters.is_only_voter(self.id)
            || !state
                .get_default_placement()
                .list_chains()
                .any(|(_, chain, status)| status.is_serving() && is_shared(chain))
        {
            return;
        }
        let admitted = state.nodes.iter_rows().map(|(node, _)| node).filter(|node| state.is_admitted(node));
        let nodes = BTreeSet::from_iter(admitted.chain(list_live_peers(members, self.id)));
        self.is_confirmed = nodes.is_subset(&self.witnesses);
        for node in nodes.difference(&self.witnesses) {
            outbox.send_message(*node, Message::Fetch { start_id: self.start_id, base: state.version });
        }
    }

    /// Asks the stages of one live chain, preferably this node's own, whether they know a newer state. The
    /// voters can commit without this node unless it is the only one, so it is no sufficient witness for itself.
    fn confirm_with_stages(&mut self, state: &State, members: &Members, outbox: &mut Outbox) {
        // Pending chains serve only where there is no other.
        let has_only_pending_chains = state.get_default_placement().has_only_pending_chains();
        let loaded_chains = state
            .get_default_placement()
            .list_chains()
            .filter(|(_, _, status)| !status.is_pending() || has_only_pending_chains);
        let stage_sets = loaded_chains.map(|(_, chain, _)| chain.stages.iter().map(|stage| stage.node).collect());
        let live_sets = stage_sets.filter(|nodes: &BTreeSet<NodeId>| nodes.iter().all(|node| is_alive(members, node)));
        let Some(mut nodes) = live_sets.max_by_key(|nodes| nodes.contains(&self.id)) else { return };
        let has_other_witness = state.header.voters.is_only_voter(self.id)
            || self.witnesses.iter().any(|node| *node != self.id && state.is_admitted(node));
        self.is_confirmed = has_other_witness && nodes.is_subset(&self.witnesses);
        if !has_other_witness && nodes.iter().eq([&self.id]) {
            nodes.extend(list_live_peers(members, self.id).filter(|node| state.is_admitted(node)).take(WITNESS_COUNT));
        }
        for node in nodes.difference(&self.witnesses) {
            outbox.send_message(*node, Message::Fetch { start_id: self.start_id, base: state.version });
        }
    }
}

fn get_router_bits(report: &ChainReport) -> u64 {
    if let ChainReport::Loaded { streams: Some(streams), .. } = report { streams.router_bits } else { 0 }
}
