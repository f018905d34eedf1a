//! Replaces a chain whose stage has become slow. The leader has observed that for a while, so no trial follows.

use crate::{
    ChainLayout, ChangeKind, Decision, Hop, Inputs, PolicyState, Workload, compute_node_bytes,
    context::{Context, count_slots, list_measured_hops, list_nodes},
    get_usable_bytes,
    objective::Horizon,
    penalty::IMPROVEMENT_PENALTY_LIMIT,
    policy::Proposal,
    repair::{RepairGoal, build_shifting_hosts, repair_chain},
    replicas::search_plan,
    standby::list_usable_standbys,
};
use layerpool_types::{Chain, ChainId, ChainPhase, NodeId, ShardKey, Stage};
use std::collections::BTreeSet;

/// Also keeps a proposal stable while its hops are measured.
const SEARCH_INTERVAL_MS: u64 = 10_000;
const MAX_HOP_AGE_MS: u64 = 300_000;
/// The expected rest of a slowdown.
const HORIZON_SECONDS: f64 = 900.0;
/// In expected tokens. It is above the errors of link estimates, which no trial averages here.
const MIN_GAIN: f64 = 1.25;
/// Running streams can move only to a standby of their plan, so one with this fraction of the best chain's tokens is preferred.
const MIN_STANDBY_FRACTION: f64 = 0.7;
/// A replacement reassigns at most this multiple of the slow node's layers. The margin lets a neighbor's cut shift.
const MAX_MOVED_LAYER_RATIO: f64 = 1.5;

#[derive(Clone, Debug, Default)]
pub struct SlowdownSearch {
    /// The chains, the slow nodes, the stale hops and the workload of the last search.
    key: (Vec<ChainId>, BTreeSet<NodeId>, BTreeSet<Hop>, Option<Workload>),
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
    ) -> Decision {
        let mut context = Context::new(state, now_ms, inputs).with_penalty_limit(IMPROVEMENT_PENALTY_LIMIT);
        context.links.ignores_observed_exchanges = true;
        let stale_hops = list_stale_hops(inputs, &slow_nodes, now_ms);
        let chain_ids = inputs.chains.iter().map(|current| current.chain.compute_id()).collect();
        let key = (chain_ids, slow_nodes, stale_hops, Some(inputs.workload.clone()));
        let has_hosts = |proposal: &Proposal| list_nodes(&proposal.added).all(|id| context.build_host(id).is_some());
        if key != self.key || now_ms >= self.next_search_ms || !self.proposals.iter().all(has_hosts) {
            let (mut used_nodes, mut proposals) = (inputs.list_members(), Vec::new());
            for index in 0..inputs.chains.len() {
                proposals.extend(propose_replacement(&mut context, (inputs, index), &key.1, &used_nodes));
                used_nodes.extend(proposals.last().into_iter().flat_map(|last: &Proposal| list_nodes(&last.added)));
            }
            *self = Self { key, next_search_ms: now_ms + SEARCH_INTERVAL_MS, proposals };
        }
        let build_change = |proposal: &Proposal| {
            let (mut change, current) = (proposal.clone().into_change(&context), &inputs.chains[proposal.replaced[0]]);
            // Running streams cannot move to another chain, so it must not win for lack of the standbys' measurements.
            if current.standbys.iter().all(|standby| change.added != [standby.into()]) {
                let hops = BTreeSet::from_iter(
                    current.standbys.iter().flat_map(|standby| list_measured_hops(&standby.stages)),
                );
                change.unmeasured_hops.extend(hops.intersection(&self.key.2));
            }
            change
        };
        let changes = self.proposals.iter().map(build_change).collect();
        // A proposal has hops of its own, which go first.
        let stale_hops = self.key.2.iter().copied().filter(|_| self.proposals.is_empty()).collect();
        Decision { changes, stale_hops, ..Decision::default() }
    }
}

/// The hops of the standbys without a slow node that lack a recent measurement. Access links cannot stand in for them,
/// since other nodes measure those against the slow one too.
fn list_stale_hops(inputs: Inputs, slow_nodes: &BTreeSet<NodeId>, now_ms: u64) -> BTreeSet<Hop> {
    let is_slow = |chain: &Chain| chain.stages.iter().any(|stage| slow_nodes.contains(&stage.node));
    let standbys = inputs.chains.iter().filter(|current| is_slow(&current.chain)).flat_map(|current| &current.standbys);
    let hops = standbys.filter(|standby| !is_slow(standby)).flat_map(|standby| list_measured_hops(&standby.stages));
    hops.filter(|hop| inputs.pool.hops.get(hop).is_none_or(|known| now_ms >= known.measured_at_ms + MAX_HOP_AGE_MS))
        .collect()
}

/// Whether every node of `layout` can load it while `chain` is loaded.
fn fits_beside(inputs: Inputs, chain: &Chain, layout: &ChainLayout) -> bool {
    let chains = [chain, &layout.clone().into_chain(0, inputs.workload)];
    layout.stages.iter().all(|stage| {
        let usable_bytes = get_usable_bytes(inputs.pool.nodes[&stage.node].budget_bytes);
        compute_node_bytes(&inputs.workload.profile, &chains, stage.node) <= usable_bytes
    })
}

/// Counts a member's share of each layer that `is_counted` on its node.
fn count_layers<'a>(stages: impl IntoIterator<Item = &'a Stage>, is_counted: impl Fn(NodeId, u32) -> bool) -> f64 {
    let count_stage_layers = |stage: &Stage| {
        stage.share.get_fraction() * stage.get_layers().filter(|&layer| is_counted(stage.node, layer)).count() as f64
    };
    stages.into_iter().map(count_stage_layers).sum()
}

fn propose_replacement(
    context: &mut Context,
    (inputs, index): (Inputs, usize),
    slow_nodes: &BTreeSet<NodeId>,
    used_nodes: &BTreeSet<NodeId>,
) -> Option<Proposal> {
    let current = Some(&inputs.chains[index]).filter(|current| {
        current.phase == ChainPhase::Active && !current.is_broken && inputs.workload.owns_chain(&current.chain)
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
    let moves_few_layers = |added: &Vec<ChainLayout>| {
        let own_layer_count =
            count_layers(current.chain.stages.iter().filter(|stage| stage.node == slow_node), |_, _| true);
        let is_new = |node, layer| !context.is_assigned(node, ShardKey::Layer(layer));
        matches!(&added[..], [layout] if layout.slot_count == slot_count
            && count_layers(&layout.stages, is_new) <= MAX_MOVED_LAYER_RATIO * own_layer_count)
    };
    let best = search_plan(context, &hosts, slot_count).filter(moves_few_layers).map(attach_tokens);
    let search_repair = || {
        let mut remaining = context.clone();
        remaining.lost_nodes.insert(slow_node);
        let repair = repair_chain(&remaining, &layouts[0], &context.list_hosts(is_spare), RepairGoal::KeepSlots)?;
        Some(vec![repair]).filter(moves_few_layers).map(attach_tokens)
    };
    // A chain that needs this one's memory serves nobody until the running streams have ended.
    let prompt_best = best.as_ref().filter(|(_, added)| fits_beside(inputs, &current.chain, &added[0]));
    let min_standby_tokens = min_tokens.max(prompt_best.map_or(0.0, |(tokens, _)| MIN_STANDBY_FRACTION * tokens));
    let mut standbys = list_usable_standbys(context, current, is_spare, &BTreeSet::new());
    standbys.retain(|chain| chain.slot_count == slot_count && Some(chain.epoch) <= current.stream_epoch);
    let standbys = standbys.into_iter().map(|chain| attach_tokens(vec![chain.into()]));
    let standby = standbys.filter(|(tokens, _)| *tokens > min_standby_tokens).max_by(|a, b| a.0.total_cmp(&b.0));
    let (_, added) = standby.or_else(|| best.or_else(search_repair).filter(|(tokens, _)| *tokens > min_tokens))?;
    let reason = format!(
        "{} has become slow: predicted {:.1} instead of {:.1} tokens/s per session",
        inputs.pool.nodes.get(&slow_node)?.name,
        context.sum_throughput(&added) / f64::from(slot_count),
        context.sum_throughput(&layouts) / f64::from(slot_count),
    );
    Some(Proposal { kind: ChangeKind::Improvement, replaced: vec![index], added, reason })
}
