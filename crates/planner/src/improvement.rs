//! Voluntary replans. A faster plan becomes a candidate, and is proposed only if its worst prediction over `EVALUATION_MS`
//! beats the best prediction of the current plan by a margin. `journal/replan-policy.md` compares other rules.
//!
//! Each of several chains can have its own candidate, which outlasts the changes of the other chains.

use crate::{
    ChainLayout, Change, ChangeKind, Decision, Hop, Inputs, PolicyState, Pool,
    context::{Context, count_slots, list_measured_hops, list_nodes},
    demand::rank_chains,
    penalty::IMPROVEMENT_PENALTY_LIMIT,
    policy::{Health, Proposal},
    repair::build_shifting_hosts,
    replicas::search_plan,
    search_trigger::SearchTrigger,
    sum_model_disk_bytes,
};
use layerpool_types::{ChainId, ChainPhase, NodeId, Stage};
use std::{cell::LazyCell, collections::BTreeSet};

/// Longer than two of the one-minute swings of shaky Wi-Fi, and short enough to react within five minutes.
const EVALUATION_MS: u64 = 150_000;
const SEARCH_INTERVAL_MS: u64 = 30_000;
const SAMPLE_INTERVAL_MS: u64 = 2_000;
/// The age at which a hop of the candidate, and a hop of the current plan, is measured again.
const CANDIDATE_HOP_AGE_MS: u64 = 10_000;
const CURRENT_HOP_AGE_MS: u64 = 45_000;
/// With more chains than this, probes would exceed an idle node's traffic budget. A hop is then measured again only
/// when an access link's estimate has fallen far below it.
const MAX_WATCHED_CHAIN_COUNT: usize = 8;
const CONTRADICTED_HOP_AGE_MS: u64 = 120_000;
/// After this time a hop that measured slow gets another chance.
const HOP_LIFETIME_MS: u64 = 600_000;
pub(crate) const MIN_GAIN: f64 = 1.2;
/// A node that the current plan's search could not consider is no measurement noise, so a smaller gain suffices.
pub(crate) const MIN_NEW_NODE_GAIN: f64 = 1.08;
/// Groups must not leave a chain slower than single machines would. Forming them again needs `MIN_GAIN`.
const MIN_UNGROUPING_GAIN: f64 = 1.04;
/// These margins are for throughput. Of each, this much must remain in expected tokens.
const MIN_TOKEN_GAIN: f64 = 1.02;
/// The first plan leaves out a node that takes this long to fill, whatever its speed, so it counts as new afterwards.
const MIN_DEFERRED_FILL_SECONDS: f64 = 1200.0;
/// A chain that is still loading serves nobody, and is replaced without an evaluation if a new node gains this much.
const MIN_PENDING_GAIN: f64 = 2.0;
/// So is one with this much loading left, if a faster plan needs under half as long.
const MIN_ABANDONED_SECONDS: f64 = 120.0;
/// With several chains, one search in this many covers the whole plan and the others cover one chain each.
const WHOLE_PLAN_SEARCH_RATIO: usize = 8;

#[derive(Clone, Debug, Default)]
pub(crate) struct ImprovementSearch {
    chain_ids: Vec<ChainId>,
    /// The measured nodes that could take layers when `chain_ids` last changed.
    known_nodes: BTreeSet<NodeId>,
    next_sample_ms: u64,
    next_search_ms: u64,
    search_count: usize,
    trigger: SearchTrigger,
    /// No two share a chain or a node.
    candidates: Vec<Candidate>,
}

#[derive(Clone, Debug)]
struct Candidate {
    /// Indexes into `ImprovementSearch::chain_ids`.
    replaced: Vec<usize>,
    added: Vec<ChainLayout>,
    started_ms: u64,
    /// The nodes that the search for `added` considered.
    considered_nodes: BTreeSet<NodeId>,
    min_gain: f64,
    best_current_throughput: f64,
    worst_added_throughput: f64,
    is_passed: bool,
}

impl ImprovementSearch {
    pub fn discard_candidates(&mut self) {
        self.candidates.clear();
    }

    /// Improves the intact chains, without the nodes that `other_changes` need.
    pub fn decide_improvement(
        &mut self,
        state: &PolicyState,
        now_ms: u64,
        (inputs, healths): (Inputs, &[Health]),
        other_changes: &[Change],
    ) -> Decision {
        let build_context = || {
            Context::new(state, now_ms, inputs).with_drafter_room_check().with_penalty_limit(IMPROVEMENT_PENALTY_LIMIT)
        };
        let context = LazyCell::new(build_context);
        let chain_ids: Vec<ChainId> = inputs.chains.iter().map(|current| current.chain.compute_id()).collect();
        if chain_ids != self.chain_ids {
            self.update_chains(&context, now_ms, inputs, chain_ids);
        }
        let mut indexes = Vec::from_iter((0..healths.len()).filter(|&index| healths[index] == Health::Intact));
        indexes.retain(|index| other_changes.iter().all(|change| !change.replaced.contains(index)));
        let mut used = inputs.list_members();
        used.extend(other_changes.iter().flat_map(|change| list_nodes(&change.added)));
        self.candidates.retain(|Candidate { replaced, added, .. }| {
            let own_nodes = BTreeSet::from_iter(list_nodes(&list_layouts(inputs, replaced)));
            replaced.iter().all(|index| indexes.contains(index))
                && list_nodes(added).all(|id| own_nodes.contains(&id) || !used.contains(&id))
        });
        if now_ms >= self.next_sample_ms || self.candidates.iter().any(|candidate| candidate.is_passed) {
            self.next_sample_ms = now_ms + SAMPLE_INTERVAL_MS;
            let failed = self.candidates.extract_if(.., |candidate| !candidate.record_sample(&context, now_ms, inputs));
            if failed.count() > 0 {
                self.next_search_ms = self.next_search_ms.min(now_ms + CANDIDATE_HOP_AGE_MS);
            }
        }
        // A search would delay the other changes, so it first waits for a decision without any.
        if now_ms >= self.next_search_ms + SEARCH_INTERVAL_MS * u64::from(!other_changes.is_empty()) {
            self.next_search_ms = now_ms + SEARCH_INTERVAL_MS;
            let context = &mut build_context().with_measurements_since(now_ms.saturating_sub(HOP_LIFETIME_MS));
            if let Some(replaced) = self.select_chains(context, inputs, indexes) {
                self.search_layouts(context, now_ms, (inputs, replaced), used);
            }
        }
        let is_small = inputs.chains.len() <= MAX_WATCHED_CHAIN_COUNT;
        let watched = list_layouts(inputs, &Vec::from_iter(is_small.then(|| self.search_count % inputs.chains.len())));
        let mut stale_hops = list_stale_hops(inputs.pool, &watched, now_ms, CURRENT_HOP_AGE_MS);
        let current_hops = inputs.chains.iter().flat_map(|current| list_measured_hops(&current.chain.stages));
        let contradicted = current_hops.filter(|&hop| inputs.pool.is_hop_contradicted(hop));
        stale_hops.extend(contradicted.filter(|&hop| is_stale(inputs.pool, hop, now_ms, CONTRADICTED_HOP_AGE_MS)));
        let mut changes = Vec::new();
        for candidate in &self.candidates {
            if candidate.replaced.len() == 1 {
                let compared = [list_layouts(inputs, &candidate.replaced), candidate.added.clone()].concat();
                let max_age_ms = if is_small { CANDIDATE_HOP_AGE_MS } else { EVALUATION_MS };
                stale_hops.extend(list_stale_hops(inputs.pool, &compared, now_ms, max_age_ms));
            }
            changes.extend(candidate.is_passed.then(|| candidate.build_proposal(inputs).into_change(&context)));
        }
        stale_hops.extend(inputs.pool.list_exploratory_hops());
        stale_hops.sort();
        stale_hops.dedup();
        Decision { changes, stale_hops, error: None }
    }

    /// Keeps the candidates whose chains remain.
    fn update_chains(&mut self, context: &Context, now_ms: u64, inputs: Inputs, chain_ids: Vec<ChainId>) {
        let old_ids = std::mem::replace(&mut self.chain_ids, chain_ids);
        (self.known_nodes, self.trigger) = (list_measured_nodes(context), SearchTrigger::default());
        if old_ids.is_empty() && is_plan_pending(inputs) {
            self.known_nodes.retain(|id| estimate_fill_seconds(inputs, id) < MIN_DEFERRED_FILL_SECONDS);
        }
        if !old_ids.iter().any(|id| self.chain_ids.contains(id)) {
            self.next_search_ms = now_ms + SAMPLE_INTERVAL_MS;
        }
        let find_index = |old_index: &usize| self.chain_ids.iter().position(|id| *id == old_ids[*old_index]);
        let reindex = |candidate: Candidate| {
            Some(Candidate { replaced: candidate.replaced.iter().map(find_index).collect::<Option<_>>()?, ..candidate })
        };
        self.candidates = std::mem::take(&mut self.candidates).into_iter().filter_map(reindex).collect();
    }

    /// The chains of the next search, out of those at `indexes`.
    fn select_chains(&self, context: &Context, inputs: Inputs, mut indexes: Vec<usize>) -> Option<Vec<usize>> {
        indexes.retain(|index| self.candidates.iter().all(|candidate| !candidate.replaced.contains(index)));
        if indexes.is_empty() {
            // Only a node that arrived during an evaluation can displace its candidate. Machines that are switched on
            // one after another thus cause one replan after the last, not one each.
            let nodes = list_measured_nodes(context);
            let outdated = self.candidates.iter().find(|candidate| !nodes.is_subset(&candidate.considered_nodes));
            outdated.map(|candidate| candidate.replaced.clone())
        } else if indexes.len() == inputs.chains.len() && self.search_count.is_multiple_of(WHOLE_PLAN_SEARCH_RATIO) {
            Some(indexes)
        } else if self.search_count % 2 == 1 {
            rank_chains(context, inputs)
                .iter()
                .find(|(_, index)| indexes.contains(index))
                .map(|&(_, index)| vec![index])
        } else {
            Some(vec![indexes[self.search_count / 2 % indexes.len()]])
        }
    }

    fn search_layouts(
        &mut self,
        context: &mut Context,
        now_ms: u64,
        (inputs, replaced): (Inputs, Vec<usize>),
        mut used: BTreeSet<NodeId>,
    ) {
        let considered_nodes = list_measured_nodes(context);
        let others = self.candidates.iter().filter(|candidate| candidate.replaced != replaced);
        used.extend(others.flat_map(|candidate| list_nodes(&candidate.added)));
        let candidate = self.candidates.iter_mut().find(|candidate| candidate.replaced == replaced);
        self.search_count += 1;
        let all_layouts = list_layouts(inputs, &Vec::from_iter(0..inputs.chains.len()));
        let round_search_count = match all_layouts.len() {
            1 => 1,
            chain_count => WHOLE_PLAN_SEARCH_RATIO.max(2 * chain_count),
        };
        if candidate.is_none() && !self.trigger.poll_search(context, now_ms, &all_layouts, round_search_count) {
            return;
        }
        let current = list_layouts(inputs, &replaced);
        let stages: Vec<_> = current.iter().flat_map(|layout| &layout.stages).collect();
        let mut hosts = build_shifting_hosts(context, &stages, &context.list_hosts(|id| !used.contains(&id)));
        if current.len() > 1 {
            hosts.iter_mut().for_each(|host| host.current_layers = None);
        }
        let (slot_count, is_pending) = (count_slots(&current), is_plan_pending(inputs));
        let is_serving = !is_pending || inputs.chains.iter().any(|current| current.has_serving_predecessor);
        if is_serving {
            context.horizon.interim_rate = context.estimate_token_rate(&current, slot_count);
        }
        let Some(added) = search_plan(context, &hosts, slot_count) else { return };
        // Splitting one replica into several would use up the spares that the whole plan reserves.
        if added.len() > 1 && replaced.len() < inputs.chains.len() {
            return;
        }
        let (current_throughput, added_throughput) = (context.sum_throughput(&current), context.sum_throughput(&added));
        if let Some(candidate) = candidate
            && added_throughput < context.sum_throughput(&candidate.added) * MIN_NEW_NODE_GAIN.sqrt()
        {
            candidate.considered_nodes = considered_nodes;
            return;
        }
        let has_new_node = list_nodes(&added).any(|id| !self.known_nodes.contains(&id) && !used.contains(&id));
        let mut min_gain = match has_new_node {
            _ if has_groups(&current) && !has_groups(&added) => MIN_UNGROUPING_GAIN,
            true => MIN_NEW_NODE_GAIN,
            false => MIN_GAIN,
        };
        let estimate_tokens = |layouts| context.estimate_tokens(layouts, slot_count, context.horizon);
        // The gain in throughput at which both plans would deliver equally many tokens. An unusable plan has none.
        let break_even_gain =
            added_throughput / current_throughput * estimate_tokens(&current) / estimate_tokens(&added);
        if break_even_gain.is_finite() {
            // A plan that serves is replaced only for speed, and only if a gain remains after the costs.
            min_gain =
                if is_serving { min_gain.max(MIN_TOKEN_GAIN * break_even_gain) } else { min_gain * break_even_gain };
        }
        if replaced.len() < inputs.chains.len() {
            // Spares are shared by all replicas, so each further node must bring its share of the speed.
            min_gain *= (list_nodes(&added).count() as f64 / list_nodes(&current).count() as f64).max(1.0);
        }
        // Shard transfers saturate links, so measurements taken during a load justify only a plan that loads sooner.
        let remaining_seconds = context.estimate_transfer_seconds(&current);
        let loads_sooner =
            remaining_seconds > MIN_ABANDONED_SECONDS.max(2.0 * context.estimate_transfer_seconds(&added));
        let is_far_better = has_new_node && added_throughput >= current_throughput * MIN_PENDING_GAIN;
        if added_throughput < current_throughput * min_gain {
            return;
        }
        // A gain is searched for again even if it is not evaluated now, or fails its evaluation.
        self.trigger = SearchTrigger::default();
        if has_new_node || loads_sooner || !is_pending {
            self.candidates.retain(|candidate| candidate.replaced != replaced);
            self.candidates.push(Candidate {
                replaced,
                added,
                started_ms: now_ms,
                considered_nodes,
                min_gain,
                best_current_throughput: current_throughput,
                worst_added_throughput: added_throughput,
                is_passed: is_pending && (loads_sooner || is_far_better),
            });
        }
    }
}

impl Candidate {
    /// Returns false if the candidate has failed its evaluation.
    fn record_sample(&mut self, context: &Context, now_ms: u64, inputs: Inputs) -> bool {
        let can_hold = |stage: &Stage| {
            context.build_host(stage.node).is_some_and(|host| host.memory_bytes >= stage.memory.get_total_bytes())
        };
        let current_throughput = context.sum_throughput(&list_layouts(inputs, &self.replaced));
        self.best_current_throughput = self.best_current_throughput.max(current_throughput);
        self.worst_added_throughput = self.worst_added_throughput.min(context.sum_throughput(&self.added));
        self.is_passed |= now_ms.saturating_sub(self.started_ms) >= EVALUATION_MS;
        self.added.iter().flat_map(|layout| &layout.stages).all(can_hold)
            && self.worst_added_throughput > self.best_current_throughput * self.min_gain
    }

    fn build_proposal(&self, inputs: Inputs) -> Proposal {
        let current = list_layouts(inputs, &self.replaced);
        let name_difference = |first: &[ChainLayout], second: &[ChainLayout]| {
            let difference = &list_nodes(first).collect::<BTreeSet<_>>() - &list_nodes(second).collect();
            match difference.len() {
                0 => "no node".to_owned(),
                1..=4 => Vec::from_iter(difference.iter().map(|id| inputs.pool.nodes[id].name.as_str())).join(", "),
                node_count => format!("{node_count} nodes"),
            }
        };
        let slot_count = f64::from(count_slots(&current));
        let reason = format!(
            "a faster placement adds {} and drops {}: predicted {:.1} instead of {:.1} tokens/s per session",
            name_difference(&self.added, &current),
            name_difference(&current, &self.added),
            self.worst_added_throughput / slot_count,
            self.best_current_throughput / slot_count,
        );
        Proposal { kind: ChangeKind::Improvement, replaced: self.replaced.clone(), added: self.added.clone(), reason }
    }
}

fn has_groups(layouts: &[ChainLayout]) -> bool {
    layouts.iter().flat_map(|layout| &layout.stages).any(|stage| !stage.share.is_whole())
}

fn is_plan_pending(inputs: Inputs) -> bool {
    inputs.chains.iter().all(|current| current.phase == ChainPhase::Pending)
}

fn estimate_fill_seconds(inputs: Inputs, id: &NodeId) -> f64 {
    let node = &inputs.pool.nodes[id];
    let byte_count = node.budget_bytes.min(sum_model_disk_bytes(&inputs.workload.profile));
    8.0 * byte_count as f64 / node.estimate_download_rate()
}

fn list_layouts(inputs: Inputs, indexes: &[usize]) -> Vec<ChainLayout> {
    indexes.iter().map(|&index| (&inputs.chains[index].chain).into()).collect()
}

fn list_measured_nodes(context: &Context) -> BTreeSet<NodeId> {
    context.list_hosts(|id| context.pool.nodes[&id].uplink.is_some()).iter().map(|host| host.id).collect()
}

fn list_stale_hops(pool: &Pool, layouts: &[ChainLayout], now_ms: u64, max_age_ms: u64) -> Vec<Hop> {
    let hops = layouts.iter().flat_map(|layout| list_measured_hops(&layout.stages));
    hops.filter(|&hop| is_stale(pool, hop, now_ms, max_age_ms)).collect()
}

fn is_stale(pool: &Pool, hop: Hop, now_ms: u64, max_age_ms: u64) -> bool {
    pool.hops.get(&hop).is_none_or(|measured| now_ms.saturating_sub(measured.measured_at_ms) >= max_age_ms)
}
