//! Replaces a chain whose stage has become slow. The leader has observed that for a while, so no trial follows.

use crate::{
    ChainLayout, Change, ChangeKind, Inputs, PolicyState,
    context::{Context, count_slots, list_nodes},
    objective::Horizon,
    penalty::IMPROVEMENT_PENALTY_LIMIT,
    policy::Proposal,
    repair::build_shifting_hosts,
    replicas::search_plan,
    standby::list_usable_standbys,
};
use layerpool_types::{ChainId, ChainPhase, NodeId};
use std::collections::BTreeSet;

/// Also keeps a proposal stable while its hops are measured.
const SEARCH_INTERVAL_MS: u64 = 10_000;
/// The expected rest of a slowdown.
const HORIZON_SECONDS: f64 = 900.0;
/// In expected tokens. It is above the errors of link estimates, which no trial averages here.
const MIN_GAIN: f64 = 1.25;
/// Running streams can move only to a standby of their plan, so one with this fraction of the best chain's tokens is preferred.
const MIN_STANDBY_FRACTION: f64 = 0.7;

#[derive(Clone, Debug, Default)]
pub struct SlowdownSearch {
    /// The chains and the slow nodes of the last search.
    key: (Vec<ChainId>, BTreeSet<NodeId>),
    next_search_ms: u64,
    proposals: Vec<Proposal>,
}

impl SlowdownSearch {
    /// `inputs` has the observed speeds of `slow_nodes`, and each chain's `stream_epoch`. Every change keeps its slots.
    pub fn decide_changes(
        &mut self,
        state: &PolicyState,
        now_ms: u64,
        inputs: Inputs,
        slow_nodes: BTreeSet<NodeId>,
    ) -> Vec<Change> {
        let mut context = Context::new(state, now_ms, inputs).with_penalty_limit(IMPROVEMENT_PENALTY_LIMIT);
        let key = (inputs.chains.iter().map(|current| current.chain.compute_id()).collect(), slow_nodes);
        let has_hosts = |proposal: &Proposal| list_nodes(&proposal.added).all(|id| context.build_host(id).is_some());
        if key != self.key || now_ms >= self.next_search_ms || !self.proposals.iter().all(has_hosts) {
            let (mut used_nodes, mut proposals) = (inputs.list_members(), Vec::new());
            for index in 0..inputs.chains.len() {
                proposals.extend(propose_replacement(&mut context, (inputs, index), &key.1, &used_nodes));
                used_nodes.extend(proposals.last().into_iter().flat_map(|last: &Proposal| list_nodes(&last.added)));
            }
            *self = Self { key, next_search_ms: now_ms + SEARCH_INTERVAL_MS, proposals };
        }
        self.proposals.iter().map(|proposal| proposal.clone().into_change(&context)).collect()
    }
}

fn propose_replacement(
    context: &mut Context,
    (inputs, index): (Inputs, usize),
    slow_nodes: &BTreeSet<NodeId>,
    used_nodes: &BTreeSet<NodeId>,
) -> Option<Proposal> {
    let current = Some(&inputs.chains[index]).filter(|current| {
        current.phase == ChainPhase::Active && !current.is_broken && current.chain.model == inputs.workload.model
    })?;
    let slow_node = current.chain.stages.iter().map(|stage| stage.node).find(|id| slow_nodes.contains(id))?;
    let layouts = [ChainLayout::from(&current.chain)];
    let slot_count = count_slots(&layouts);
    context.horizon =
        Horizon { seconds: HORIZON_SECONDS, interim_rate: context.estimate_token_rate(&layouts, slot_count) };
    let attach_tokens = |added: Vec<ChainLayout>| (context.estimate_tokens(&added, slot_count, context.horizon), added);
    let min_tokens = MIN_GAIN * attach_tokens(layouts.to_vec()).0;

    let is_spare = |id| !used_nodes.contains(&id);
    let hosts = build_shifting_hosts(context, &Vec::from_iter(&current.chain.stages), &context.list_hosts(is_spare));
    let best = search_plan(context, &hosts, slot_count).filter(|added| added.len() == 1).map(attach_tokens);
    let min_standby_tokens = min_tokens.max(best.as_ref().map_or(0.0, |(tokens, _)| MIN_STANDBY_FRACTION * tokens));
    let mut standbys = list_usable_standbys(context, current, is_spare, &BTreeSet::new());
    standbys.retain(|chain| chain.slot_count == slot_count && Some(chain.epoch) <= current.stream_epoch);
    let standbys = standbys.into_iter().map(|chain| attach_tokens(vec![chain.into()]));
    let standby = standbys.filter(|(tokens, _)| *tokens > min_standby_tokens).max_by(|a, b| a.0.total_cmp(&b.0));
    let (_, added) = standby.or(best.filter(|(tokens, _)| *tokens > min_tokens))?;
    let reason = format!(
        "{} has become slow: predicted {:.1} instead of {:.1} tokens/s per session",
        inputs.pool.nodes.get(&slow_node)?.name,
        context.sum_throughput(&added) / f64::from(slot_count),
        context.sum_throughput(&layouts) / f64::from(slot_count),
    );
    Some(Proposal { kind: ChangeKind::Improvement, replaced: vec![index], added, reason })
}
