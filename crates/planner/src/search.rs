//! The search for one chain: a shortlist of hosts, a few seed orders, then local search over the order.

use crate::{
    ChainLayout,
    capacity::Capacity,
    context::Host,
    cuts::{MAX_ENUMERATED_HOST_COUNT, Problem, Solution},
    groups::Groups,
};
use layerpool_types::ShardKey;

use std::cmp::Reverse;

/// The best ranked hosts that are always considered.
const SHORTLIST_HOST_COUNT: usize = 16;
/// Drafts keep several stages busy for each session, so longer chains pay. See `journal/drafts-at-full-size.md`.
const DRAFTED_SHORTLIST_HOST_COUNT: usize = 32;
/// Up to this many hosts, feasibility is decided exactly, in `2^n * n` steps.
const EXACT_FEASIBILITY_HOST_COUNT: usize = 14;
/// Scattered orders from which the local search starts even though they are worse than the best one.
const RESTART_COUNT: usize = 6;
/// Where memory is tight and layers differ in size, few orders hold the model, and no move leads from one to another.
/// One scattered order is drawn for this many steps of the budget, which covers all orders of eight hosts.
const STEPS_PER_SAMPLE: usize = 1_400;
/// Where the budget cannot cover all orders, sampling ends once this many have held the model.
const MAX_SAMPLED_ORDER_COUNT: usize = 1200;
/// A step that `Problem::count_steps` counts takes as long as this many of the budget, which are upper bounds.
const STEPS_PER_GROUP_STEP: usize = 12;
const MAX_RATE_ITERATION_COUNT: usize = 8;
/// Smaller relative gains do not count as progress.
const MIN_GAIN: f64 = 1e-4;

#[derive(Clone, Copy, Debug)]
pub(crate) struct SearchOptions {
    /// The fraction of speed that is worth as much as transferring the whole model.
    pub movement_surcharge: f64,
    /// The same for each second that a host spends downloading.
    pub download_surcharge: f64,
    /// Bounds the local search, in steps of the dynamic program of about a nanosecond. Zero tries only the seeds.
    pub step_budget: usize,
}

impl SearchOptions {
    /// The fraction of the cycle for each byte that `host` must fetch.
    pub fn compute_byte_surcharge(self, capacity: &Capacity, host: &Host) -> f64 {
        self.movement_surcharge / capacity.model_disk_bytes.max(1) as f64
            + self.download_surcharge * 8.0 / host.node.estimate_download_rate()
    }
}

/// Keeps the front of `ranked` and as many hosts as hold the model one and a half times. Hosts with current layers
/// always stay, and so do the largest ones if the front is too fragmented to hold the model.
pub(crate) fn shortlist_hosts<'a>(capacity: &Capacity, ranked: Vec<Host<'a>>) -> Vec<Host<'a>> {
    let layer_count = capacity.context.layer_count;
    let (mut shortlist, mut others): (Vec<_>, Vec<_>) = (Vec::new(), Vec::new());
    let (mut new_host_count, mut covered_count) = (0, 0);
    let kept_count: usize = ranked.iter().filter_map(|host| Some(host.current_layers.as_ref()?.len())).sum();
    let needed_count = layer_count.saturating_sub(kept_count);
    let has_drafts = capacity.context.traffic.draft_acceptance > 0.0;
    let min_host_count = if has_drafts { DRAFTED_SHORTLIST_HOST_COUNT } else { SHORTLIST_HOST_COUNT };
    for host in ranked {
        let is_needed = covered_count < needed_count * 3 / 2 && new_host_count < layer_count;
        if host.current_layers.is_some() {
            shortlist.push(host);
        } else if new_host_count < min_host_count || is_needed {
            new_host_count += 1;
            covered_count += capacity.estimate_layer_count(&host);
            shortlist.push(host);
        } else {
            others.push(host);
        }
    }
    others.sort_by_key(|host| Reverse(host.memory_bytes));
    let large_count = if covered_count < needed_count * 3 / 2 { SHORTLIST_HOST_COUNT } else { 2 };
    shortlist.extend(others.into_iter().take(large_count));
    shortlist
}

/// The fastest few of `hosts` whose memory holds no layer, but may hold a share of one.
pub(crate) fn shortlist_small_hosts<'a>(capacity: &Capacity, hosts: &[Host<'a>]) -> Vec<Host<'a>> {
    let smallest_bytes = capacity.get_smallest_stage_bytes();
    let mut small =
        Vec::from_iter(hosts.iter().filter(|host| host.memory_bytes < smallest_bytes && host.can_join_group()));
    small.sort_by_key(|host| (host.current_layers.is_none(), Reverse(host.speed.read_bytes_per_second)));
    small.into_iter().take(SHORTLIST_HOST_COUNT / 2).cloned().collect()
}

/// Finds the chain with the shortest cycle on a subset of `hosts`, which are in order of preference.
pub(crate) fn search_chain<'a>(
    capacity: &Capacity<'a, '_>,
    hosts: &[Host<'a>],
    options: SearchOptions,
) -> Option<ChainLayout> {
    let problem = Problem::new(capacity, hosts, options, None)?;
    let solve_count = options.step_budget / problem.estimate_step_count().max(1);
    let mut search = OrderSearch { problem: &problem, solve_count, max_step_count: usize::MAX, is_first_fixed: false };
    let mut seeds = vec![build_keeping_order(&problem), (0..hosts.len()).collect(), build_link_order(&problem)];
    seeds.dedup();
    let mut starts: Vec<_> = seeds.into_iter().filter_map(|order| search.start_from(order)).collect();
    if starts.is_empty() {
        starts.extend(find_feasible_order(&problem).and_then(|order| search.start_from(order)));
    }
    problem.build_layout(&search.find_best(starts, options.step_budget)?)
}

/// Like `search_chain`, where hosts may also form groups. The order of `plain` is one of the seeds.
pub(crate) fn search_chain_with_groups<'a>(
    capacity: &Capacity<'a, '_>,
    hosts: &[Host<'a>],
    options: SearchOptions,
    plain: &ChainLayout,
) -> Option<ChainLayout> {
    let find_stage = |host: &Host| plain.stages.iter().position(|stage| stage.node == host.id);
    let hosts =
        Vec::from_iter(hosts.iter().filter(|host| host.can_join_group() || find_stage(host).is_some()).cloned());
    let problem = Problem::new(capacity, &hosts, options, Some(Groups::new(capacity, &hosts, options)))?;
    let max_step_count = options.step_budget / STEPS_PER_GROUP_STEP;
    let mut search = OrderSearch { problem: &problem, solve_count: usize::MAX, max_step_count, is_first_fixed: false };
    let mut plain_order = Vec::from_iter(0..hosts.len());
    plain_order.sort_by_key(|&host| find_stage(&hosts[host]).unwrap_or(usize::MAX));
    let mut seeds = Vec::new();
    for order in [build_keeping_order(&problem), (0..hosts.len()).collect(), build_link_order(&problem), plain_order] {
        seeds.extend((!seeds.contains(&order)).then_some(order));
    }
    let starts = Vec::from_iter(seeds.into_iter().filter_map(|order| search.start_from(order)));
    let has_group = |(_, solution): &(_, Solution)| solution.spans.iter().any(|(table, _)| table.members.len() > 1);
    // Among few hosts, the seed orders may separate the only ones that gain from a group.
    let list_pairs = || (0..hosts.len()).flat_map(|last| (0..last).map(move |first| [first, last]));
    let has_pair = |groups: &Groups| list_pairs().any(|pair| !groups.list_tables(&pair).is_empty());
    let is_promising = starts.iter().any(has_group)
        || hosts.len() <= MAX_ENUMERATED_HOST_COUNT && problem.groups.as_ref().is_some_and(has_pair);
    is_promising.then(|| problem.build_layout(&search.find_best(starts, options.step_budget)?))?
}

struct OrderSearch<'a, 'b> {
    problem: &'b Problem<'a, 'b>,
    /// Calls of `solve_order` that the local search has left.
    solve_count: usize,
    /// It also ends at this `Problem::count_steps`.
    max_step_count: usize,
    is_first_fixed: bool,
}

impl OrderSearch<'_, '_> {
    fn start_from(&self, order: Vec<usize>) -> Option<(Vec<usize>, Solution)> {
        let solution = self.converge_rate(&order, self.problem.solve_order(&order, None, false)?);
        Some((order, solution))
    }

    fn is_exhausted(&self) -> bool {
        self.solve_count == 0 || self.problem.count_steps() > self.max_step_count
    }

    fn find_best(&mut self, mut starts: Vec<(Vec<usize>, Solution)>, step_budget: usize) -> Option<Solution> {
        starts.sort_by(|a, b| a.1.objective.total_cmp(&b.1.objective));
        for is_first_fixed in [false, true] {
            self.is_first_fixed = is_first_fixed;
            starts.iter_mut().for_each(|(order, solution)| self.improve_order(order, solution));
        }
        let (_, mut best) = starts.into_iter().min_by(|a, b| a.1.objective.total_cmp(&b.1.objective))?;
        // What is left of the budget goes to scattered orders, which matter where hops failed or memory is tight.
        let (mut sampled_count, host_count) = (0, self.problem.hosts.len());
        let order_count = (2..=host_count).fold(1usize, usize::saturating_mul);
        let draw_count = order_count.min(step_budget / STEPS_PER_SAMPLE);
        for index in 0..draw_count {
            if self.is_exhausted() || draw_count < order_count && sampled_count == MAX_SAMPLED_ORDER_COUNT {
                break;
            }
            let mut order = build_scattered_order(host_count, index);
            let Some(mut solution) = self.problem.solve_order(&order, Some(&best), true) else { continue };
            self.solve_count -= 1;
            sampled_count += 1;
            if sampled_count <= RESTART_COUNT || solution.objective < best.objective * (1.0 - MIN_GAIN) {
                self.improve_order(&mut order, &mut solution);
                if solution.objective < best.objective * (1.0 - MIN_GAIN) {
                    best = solution;
                }
            }
        }
        Some(best)
    }

    fn converge_rate(&self, order: &[usize], mut solution: Solution) -> Solution {
        for _ in 0..MAX_RATE_ITERATION_COUNT {
            match self.solve_better(order, &solution) {
                Some(better) => solution = better,
                None => break,
            }
        }
        solution
    }

    fn solve_better(&self, order: &[usize], solution: &Solution) -> Option<Solution> {
        let candidate = self.problem.solve_order(order, Some(solution), self.is_first_fixed)?;
        (candidate.objective < solution.objective * (1.0 - MIN_GAIN)).then_some(candidate)
    }

    /// Takes every improving move until a whole round of moves finds none.
    fn improve_order(&mut self, order: &mut Vec<usize>, solution: &mut Solution) {
        let first_position = order.iter().position(|&host| host == solution.spans[0].0.get_first_host()).unwrap_or(0);
        if self.is_first_fixed {
            order.rotate_left(first_position);
            *solution = self.converge_rate(order, solution.clone());
        }
        let host_count = order.len();
        let move_count = MOVES.len() * host_count * host_count;
        let mut failure_count = 0;
        for index in (0..move_count).cycle() {
            if failure_count == move_count || self.is_exhausted() {
                break;
            }
            failure_count += 1;
            // The distance varies slowest, so that a small budget is spread over all positions.
            let (apply_move, from) = (MOVES[index % MOVES.len()], index / MOVES.len() % host_count);
            let to = (from + index / MOVES.len() / host_count) % host_count;
            let mut neighbor = order.clone();
            if !apply_move(&mut neighbor, from, to) {
                continue;
            }
            self.solve_count -= 1;
            if let Some(better) = self.solve_better(&neighbor, solution) {
                *solution = self.converge_rate(&neighbor, better);
                (*order, failure_count) = (neighbor, 0);
            }
        }
    }
}

/// Changes an order at two positions, and returns false where that would repeat another move.
type Move = fn(&mut Vec<usize>, usize, usize) -> bool;

const MOVES: [Move; 4] = [
    |order, from, to| {
        let host = order.remove(from);
        order.insert(to, host);
        from != to && from != to + 1
    },
    |order, from, to| {
        order.swap(from, to);
        from + 1 < to
    },
    |order, from, to| {
        order[from.min(to)..=to].reverse();
        from + 2 < to
    },
    |order, from, to| {
        order.rotate_left(from);
        from == to && from > 1
    },
];

/// Enumerates the permutations in a scattered sequence that repeats none, since a prime is coprime to their count.
fn build_scattered_order(host_count: usize, index: usize) -> Vec<usize> {
    const STRIDE: u128 = (1 << 107) - 1;
    let (mut order, mut code): (Vec<usize>, u128) = ((0..host_count).collect(), index as u128 * STRIDE);
    for position in 0..host_count {
        let choice_count = (host_count - position) as u128;
        order.swap(position, position + (code % choice_count) as usize);
        code /= choice_count;
    }
    order
}

/// Keeps hosts at their current layers, and fills each gap with the hosts that already have its shards or else rank
/// best. The remaining hosts follow those of the first gap, where the dynamic program may prefer them.
fn build_keeping_order(problem: &Problem) -> Vec<usize> {
    let layer_count = problem.capacity.context.layer_count;
    let get_current = |host: usize| problem.hosts[host].current_layers.clone();
    let (mut keepers, mut others): (Vec<_>, Vec<_>) =
        (0..problem.hosts.len()).partition(|&host| get_current(host).is_some());
    let get_share = |host: usize| problem.capacity.context.find_current_share(problem.hosts[host].id);
    keepers.sort_by_key(|&host| (get_current(host).map(|layers| layers.start), get_share(host)));
    let (mut order, mut layer, mut first_gap_end) = (Vec::new(), 0, None);
    for keeper in keepers.into_iter().map(Some).chain([None]) {
        let kept = keeper.and_then(get_current).map_or(layer_count..layer_count, |r| r.start as usize..r.end as usize);
        let has_gap = layer < kept.start;
        while layer < kept.start {
            let find_held_end = |host: usize| {
                let shards = &problem.hosts[host].node.shards;
                let end = problem.tables[host].range_ends[layer];
                (layer..end).find(|&layer| !shards.contains(&ShardKey::Layer(layer as u32))).unwrap_or(end)
            };
            let fitting =
                others.iter().enumerate().filter(|&(_, &host)| problem.tables[host].range_ends[layer] > layer);
            let Some((index, &host)) = fitting.min_by_key(|&(_, &host)| Reverse(find_held_end(host))) else { break };
            layer =
                Some(find_held_end(host)).filter(|&end| end > layer).unwrap_or(problem.tables[host].range_ends[layer]);
            order.push(others.remove(index));
        }
        first_gap_end = first_gap_end.or(has_gap.then_some(order.len()));
        order.extend(keeper);
        layer = kept.end;
    }
    let position = first_gap_end.unwrap_or(order.len());
    order.splice(position..position, others);
    order
}

/// Follows the fastest hop from each host, which keeps the hosts of one switch together.
fn build_link_order(problem: &Problem) -> Vec<usize> {
    let mut remaining: Vec<usize> = (0..problem.hosts.len()).collect();
    let mut order: Vec<usize> = Vec::new();
    while !remaining.is_empty() {
        let get_rate = |host: usize| {
            let hop = (problem.hosts[*order.last()?].id, problem.hosts[host].id);
            Some(problem.capacity.context.get_usable_hop(hop)?.0.bits_per_second)
        };
        let index = (0..remaining.len()).min_by_key(|&index| Reverse(get_rate(remaining[index]))).unwrap_or(0);
        order.push(remaining.remove(index));
    }
    order
}

/// Finds an order that holds the model when layers differ in size. Of two orders of the same hosts, the one that
/// reaches further is never worse, so one state for each subset is exact. Larger pools are packed greedily.
fn find_feasible_order(problem: &Problem) -> Option<Vec<usize>> {
    let (host_count, layer_count) = (problem.hosts.len(), problem.capacity.context.layer_count);
    let advance = |host: usize, layer: usize| problem.tables[host].range_ends.get(layer).copied().unwrap_or(layer);
    let mut order = Vec::new();
    if host_count > EXACT_FEASIBILITY_HOST_COUNT {
        let (mut remaining, mut layer): (Vec<usize>, usize) = ((0..host_count).collect(), 0);
        let get_unused_bytes = |host: usize, layer: usize| match advance(host, layer) {
            end if end > layer => problem.hosts[host].memory_bytes - problem.capacity.get_stage_bytes(layer..end),
            _ => u64::MAX,
        };
        while let Some(index) = (0..remaining.len()).min_by_key(|&index| get_unused_bytes(remaining[index], layer)) {
            layer = advance(remaining[index], layer);
            order.push(remaining.remove(index));
        }
        return (layer == layer_count).then_some(order);
    }
    // For each subset: the furthest layer that it reaches, and its last host.
    let mut best = vec![(0, 0); 1 << host_count];
    for subset in 1..best.len() {
        let members = (0..host_count).filter(|host| subset >> host & 1 == 1);
        best[subset] = members.map(|host| (advance(host, best[subset ^ 1 << host].0), host)).max()?;
    }
    let mut subset = best.len() - 1;
    let is_feasible = best[subset].0 == layer_count;
    while subset != 0 {
        order.insert(0, best[subset].1);
        subset ^= 1 << best[subset].1;
    }
    is_feasible.then_some(order)
}
