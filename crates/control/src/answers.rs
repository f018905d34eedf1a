//! Tells the voters which chains have running answers, whose loss is part of the cost of replacing a chain.
//!
//! Every voter is told, because the stage that fails may be both the chain's first stage and the leader.

use crate::{
    members::Members,
    message::{Message, Outbox},
    reporter::REPORT_INTERVAL,
    state::State,
};
use layerpool_types::{ChainId, ChainPhase, NodeId};
use std::{collections::BTreeMap, time::Duration};

/// Covers `REPORT_INTERVAL`, one lost message, the detection of a silent stage and an election.
pub const MAX_SAMPLE_AGE: Duration = Duration::from_secs(13);
/// Also covers the 60 s for which streams wait for an absent stage.
const MAX_OUTAGE_SAMPLE_AGE: Duration = MAX_SAMPLE_AGE.saturating_add(Duration::from_secs(60));
/// A first stage with running answers delivers a sample at least this often.
const MAX_SAMPLE_INTERVAL: Duration = REPORT_INTERVAL.saturating_add(Duration::from_millis(500));
/// The least age at which answers await a stage that has exited.
const ASSUMED_ANSWER_AGE: Duration = Duration::from_secs(10);

/// The age of the oldest running answer of each chain that has one.
pub type AnswerAges = BTreeMap<ChainId, Duration>;

#[derive(Default)]
struct Sample {
    time: Duration,
    ages: AnswerAges,
}

impl Sample {
    fn find_age(&self, chain: &ChainId, time: Duration) -> Option<Duration> {
        Some((*self.ages.get(chain)? + time).saturating_sub(self.time))
    }
}

/// The moment since which this process has been a voter with a confirmed state, and so a recipient of samples.
#[derive(Clone, Copy)]
struct Subscription {
    time: Duration,
    active_epoch: u64,
}

#[derive(Default)]
pub struct RunningAnswers {
    /// Of the chains whose first stage is on this node.
    local: Sample,
    send_due: Option<Duration>,
    received: BTreeMap<NodeId, Sample>,
    subscription: Option<Subscription>,
    /// Of the state at the previous update.
    generation: Option<u64>,
    /// This node has led since its own recovery, which declares the absent machines lost.
    is_recovered: bool,
    /// The voters at the previous update with a confirmed state, each with its start id if gossip has one.
    voter_start_ids: BTreeMap<NodeId, Option<u64>>,
}

impl RunningAnswers {
    pub fn set_local_ages(&mut self, now: Duration, ages: AnswerAges) {
        if !ages.keys().eq(self.local.ages.keys()) {
            self.send_due = Some(now);
        }
        self.local = Sample { time: now, ages };
    }

    pub fn handle_ages(&mut self, now: Duration, from: NodeId, ages: AnswerAges) {
        self.received.insert(from, Sample { time: now, ages });
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.send_due
    }

    /// Records when the local node `id` became a voter. If it is a first stage, it sends a sample at once to each voter
    /// that is new or has restarted, even an empty one.
    pub fn update_voters(
        &mut self,
        now: Duration,
        id: NodeId,
        is_confirmed: bool,
        state: &State,
        members: &Members,
        outbox: &mut Outbox,
    ) {
        let (voters, generation) = (&state.header.voters, state.version.generation);
        let is_new_generation = self.generation.replace(generation).is_some_and(|previous| previous != generation);
        self.is_recovered = self.is_recovered && state.header.leader.is_none_or(|leader| leader == id)
            || voters.is_only_voter(id) && is_new_generation;
        let subscription =
            self.subscription.unwrap_or(Subscription { time: now, active_epoch: state.header.active_epoch });
        self.subscription = (is_confirmed && voters.contains_node(&id)).then_some(subscription);
        if !is_confirmed {
            return;
        }
        // An empty sample must not replace the one that this node's previous process sent to an unchanged voter.
        let is_first_update = self.voter_start_ids.is_empty();
        self.voter_start_ids.retain(|voter, _| voters.contains_node(voter));
        let is_first_stage =
            || state.chains.iter_rows().any(|(_, chain)| chain.stages.first().is_some_and(|stage| stage.node == id));
        for voter in voters.iter_nodes() {
            let start_id = members.get(&voter).map(|member| member.start_id);
            let lacks_sample = match self.voter_start_ids.insert(voter, start_id) {
                Some(previous) => previous.zip(start_id).is_some_and(|(previous, current)| previous != current),
                None => !is_first_update,
            };
            if lacks_sample && is_first_stage() {
                outbox.send_message(voter, self.build_sample(now));
            }
        }
    }

    fn build_sample(&self, now: Duration) -> Message {
        Message::AnswerAges(self.local.ages.iter().map(|(&id, &age)| (id, age + (now - self.local.time))).collect())
    }

    pub fn send_ages(&mut self, now: Duration, state: &State, outbox: &mut Outbox) {
        if self.send_due.is_some_and(|due| now >= due) {
            self.send_due = (!self.local.ages.is_empty()).then_some(now + REPORT_INTERVAL);
            for voter in state.header.voters.iter_nodes() {
                outbox.send_message(voter, self.build_sample(now));
            }
        }
    }

    /// The age at `time` of the oldest answer of `chain`, whose first stage is on `first_node`.
    pub fn find_age(&self, first_node: &NodeId, chain: &ChainId, time: Duration) -> Option<Duration> {
        self.find_sample(first_node, time, MAX_SAMPLE_AGE)?.find_age(chain, time)
    }

    /// The age to assume where `find_age` has none for an interruption at `time`, but answers may be running.
    /// `report_time` is when `first_node` last reported to this leader.
    pub fn estimate_age(
        &self,
        first_node: &NodeId,
        chain: &ChainId,
        phase: ChainPhase,
        time: Duration,
        report_time: Option<Duration>,
    ) -> Option<Duration> {
        if phase == ChainPhase::Pending || self.is_recovered {
            return None;
        }
        // The state does not record an interruption that began during a drain or without a leader, so `time` may be late.
        let last_sample = self.find_sample(first_node, time, MAX_OUTAGE_SAMPLE_AGE).filter(|_| report_time.is_none());
        let max_delay = if phase == ChainPhase::Draining { MAX_OUTAGE_SAMPLE_AGE } else { MAX_SAMPLE_AGE };
        let may_lack_sample = self.subscription.is_none_or(|subscription| {
            chain.epoch <= subscription.active_epoch
                && time < subscription.time + max_delay
                && report_time.is_none_or(|report_time| report_time < subscription.time + MAX_SAMPLE_INTERVAL)
                && self.find_sample(first_node, subscription.time, MAX_SAMPLE_INTERVAL).is_none()
        });
        last_sample.and_then(|sample| sample.find_age(chain, time)).or(may_lack_sample.then_some(ASSUMED_ANSWER_AGE))
    }

    fn find_sample(&self, node: &NodeId, time: Duration, max_age: Duration) -> Option<&Sample> {
        self.received.get(node).filter(|sample| time < sample.time + max_age)
    }
}
