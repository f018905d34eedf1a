//! Chains beyond the workload's slots, which follow the demand that the leader observes. They are ordinary chains, so
//! any may be released. `journal/chains-on-demand.md` has the alternatives.

use crate::{
    ChainLayout, Change, ChangeKind, CurrentChain, Inputs, PolicyState,
    capacity::Capacity,
    context::{Context, count_slots, list_nodes, list_slot_counts},
    penalty::IMPROVEMENT_PENALTY_LIMIT,
    policy::{Health, Proposal, sum_slots},
    replicas::{MIN_REPLICA_SLOT_COUNT, SPARE_PERCENT, pack_replicas},
};
use layerpool_types::{ChainPhase, NodeId};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, slice::from_ref};

/// Also keeps a proposal stable while its hops are measured.
const SEARCH_INTERVAL_MS: u64 = 15_000;
/// The demand would probably end before a longer transfer. Speed is no criterion, since routers observe it.
const MAX_TRANSFER_SECONDS: f64 = 3600.0;

/// The slots that recent requests call for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotDemand {
    /// Of the workload to which this applies. Any other one has no chains beyond its slots.
    pub session_count: u32,
    /// Chains are added up to this. It is zero unless requests queue.
    pub min_slot_count: u32,
    /// Chains are released as long as this many slots remain.
    pub retained_slot_count: u32,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct DemandSearch {
    next_search_ms: u64,
    /// The result of the last search.
    layouts: Vec<ChainLayout>,
}

impl DemandSearch {
    /// Adds nothing while other `changes` or a faulty chain may need the spares.
    pub fn add_changes(
        &mut self,
        state: &PolicyState,
        now_ms: u64,
        (inputs, healths): (Inputs, &[Health]),
        changes: &mut Vec<Change>,
    ) {
        let Some(demand) = state.find_demand(inputs.workload) else { return };
        let slot_count = sum_slots(inputs.chains.iter());
        let retained_count = demand.retained_slot_count.max(demand.session_count);
        if !changes.is_empty()
            || healths.iter().any(|&health| health != Health::Intact)
            || slot_count < demand.session_count
            || (demand.min_slot_count..=retained_count).contains(&slot_count)
        {
            return;
        }
        let context = Context::new(state, now_ms, inputs).with_penalty_limit(IMPROVEMENT_PENALTY_LIMIT);
        let proposals = match slot_count < demand.min_slot_count {
            true => Vec::from_iter(self.propose_expansion(&context, now_ms, inputs, demand.min_slot_count)),
            false => propose_releases(&context, inputs, slot_count - retained_count),
        };
        changes.extend(proposals.into_iter().map(|proposal| proposal.into_change(&context)));
    }

    fn propose_expansion(
        &mut self,
        context: &Context,
        now_ms: u64,
        inputs: Inputs,
        request_count: u32,
    ) -> Option<Proposal> {
        let (members, slot_count) = (inputs.list_members(), sum_slots(inputs.chains.iter()));
        let is_usable = |layout: &ChainLayout| {
            list_nodes(from_ref(layout)).all(|id| !members.contains(&id) && context.build_host(id).is_some())
                && predict_session_speed(context, layout) > 0.0
                && context.estimate_transfer_seconds(from_ref(layout)) <= MAX_TRANSFER_SECONDS
        };
        if now_ms >= self.next_search_ms {
            self.next_search_ms = now_ms + SEARCH_INTERVAL_MS;
            self.layouts = search_chains(context, inputs, &members, request_count - slot_count).unwrap_or_default();
        }
        self.layouts.retain(is_usable);
        let reason = format!(
            "{request_count} requests share {slot_count} slots: added {} slots on {} spares",
            count_slots(&self.layouts),
            list_nodes(&self.layouts).count()
        );
        let added = Some(self.layouts.clone()).filter(|layouts| !layouts.is_empty())?;
        Some(Proposal { kind: ChangeKind::Expansion, replaced: Vec::new(), added, reason })
    }
}

/// Chains like the current ones for `missing_count` slots, as far as they leave the spares that repairs need.
fn search_chains(
    context: &Context,
    inputs: Inputs,
    members: &BTreeSet<NodeId>,
    missing_count: u32,
) -> Option<Vec<ChainLayout>> {
    let max_slot_count = inputs.chains.iter().map(|current| current.chain.slot_count).max()?;
    let min_stage_bytes = Capacity::new(context, max_slot_count).get_smallest_stage_bytes();
    let mut spares = context.list_hosts(|id| !members.contains(&id));
    spares.retain(|host| host.memory_bytes >= min_stage_bytes);
    let max_node_count = spares.len().checked_sub((spares.len() + members.len()) * SPARE_PERCENT / 100)?;
    let pack_chains = |slot_count: u32, chain_count: u32| {
        pack_replicas(context, &spares, slot_count * chain_count, chain_count)
            .filter(|layouts| list_nodes(layouts).count() <= max_node_count)
    };
    let min_slot_count = MIN_REPLICA_SLOT_COUNT.min(max_slot_count);
    let mut slot_counts = list_slot_counts(max_slot_count).take_while(|&count| count >= min_slot_count);
    let first = slot_counts.find_map(|slot_count| pack_chains(slot_count, 1)?.pop())?;
    let max_chain_count = missing_count.div_ceil(first.slot_count).min((max_node_count / first.stages.len()) as u32);
    list_slot_counts(max_chain_count).find_map(|chain_count| pack_chains(first.slot_count, chain_count))
}

/// Releases the slowest chains, with at most `surplus_count` slots.
fn propose_releases(context: &Context, inputs: Inputs, mut surplus_count: u32) -> Vec<Proposal> {
    let mut proposals = Vec::new();
    for (_, index) in rank_chains(context, inputs) {
        let CurrentChain { chain, phase, .. } = &inputs.chains[index];
        if *phase == ChainPhase::Active && chain.slot_count <= surplus_count {
            surplus_count -= chain.slot_count;
            proposals.push(propose_release(index, "released chains that requests no longer need".to_owned()));
        }
    }
    let active_count = inputs.chains.iter().filter(|current| current.phase == ChainPhase::Active).count();
    proposals.truncate(active_count.saturating_sub(1));
    proposals
}

pub(crate) fn propose_release(index: usize, reason: String) -> Proposal {
    Proposal { kind: ChangeKind::Release, replaced: vec![index], added: Vec::new(), reason }
}

/// The speed and the index of each chain, slowest first.
pub(crate) fn rank_chains(context: &Context, inputs: Inputs) -> Vec<(f64, usize)> {
    let speeds = inputs.chains.iter().map(|current| predict_session_speed(context, &(&current.chain).into()));
    let mut ranked = Vec::from_iter(speeds.zip(0..));
    ranked.sort_by(|a, b| a.0.total_cmp(&b.0));
    ranked
}

fn predict_session_speed(context: &Context, layout: &ChainLayout) -> f64 {
    context.sum_throughput(from_ref(layout)) / f64::from(layout.slot_count)
}
