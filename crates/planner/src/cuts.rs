//! The best subset and cuts for a given order of hosts, by dynamic programming.

use crate::{
    ChainLayout,
    capacity::{Capacity, compute_prefix_sums},
    context::Host,
    cost::{Cycle, HopCost, Load},
    search::SearchOptions,
};
use std::ops::Range;

/// Up to this many hosts, the search can try every order, and gets the steps that tight memory saves. With more, those
/// steps would triple its time.
const MAX_ENUMERATED_HOST_COUNT: usize = 8;

/// The surcharges below are fractions of the cycle. This one breaks ties in favor of fewer stages.
const STAGE_SURCHARGE: f64 = 0.0005;
const NODE_PENALTY_SURCHARGE: f64 = 0.1;
const HOP_PENALTY_SURCHARGE: f64 = 0.5;
/// Exceeds the cost of any overloaded server, but is finite, so that an order with fewer unusable hops is better.
const UNUSABLE_HOP_SURCHARGE: f64 = 1e9;

/// Layers on the host with this index.
pub(crate) type Span = (usize, Range<usize>);

#[derive(Clone, Debug)]
pub(crate) struct Solution {
    pub spans: Vec<Span>,
    pub cycle_seconds: f64,
    /// The cycle with its surcharges, which the search minimizes.
    pub objective: f64,
}

/// The running sums over the layers for one host.
struct HostTable {
    load_sums: Vec<Load>,
    movement_sums: Vec<f64>,
    stage_surcharge: f64,
}

#[derive(Clone, Copy, Default)]
struct HopEntry {
    forward: HopCost,
    token_return: HopCost,
    surcharge: f64,
}

/// The placement of one chain on some of `hosts`.
pub(crate) struct Problem<'a, 'b> {
    pub capacity: &'b Capacity<'a, 'b>,
    pub hosts: &'b [Host<'a>],
    /// For each host, `Capacity::list_range_ends`.
    pub range_ends: Vec<Vec<usize>>,
    tables: Vec<HostTable>,
    /// Indexed by `from * hosts.len() + to`.
    hops: Vec<HopEntry>,
}

impl<'a, 'b> Problem<'a, 'b> {
    /// `None` if the longest ranges of all hosts together are shorter than the model.
    pub fn new(capacity: &'b Capacity<'a, 'b>, hosts: &'b [Host<'a>], options: SearchOptions) -> Option<Self> {
        let (context, cost_model) = (capacity.context, &capacity.cost_model);
        let range_ends: Vec<Vec<usize>> = hosts.iter().map(|host| capacity.list_range_ends(host)).collect();
        let max_lengths =
            range_ends.iter().filter_map(|ends| ends.iter().zip(0..).map(|(end, start)| end - start).max());
        if max_lengths.sum::<usize>() < context.layer_count {
            return None;
        }
        let build_table = |host: &Host| {
            let byte_surcharge = options.movement_surcharge / capacity.model_disk_bytes.max(1) as f64
                + options.download_surcharge * 8.0 / host.node.estimate_download_rate();
            let get_movement = |layer| {
                byte_surcharge * context.sum_layer_disk_bytes(layer, |key| host.node.shards.contains(&key)) as f64
            };
            HostTable {
                load_sums: compute_prefix_sums(
                    (0..context.layer_count).map(|layer| cost_model.compute_layer_load(&host.speed, layer)),
                ),
                movement_sums: compute_prefix_sums((0..context.layer_count).map(get_movement)),
                stage_surcharge: STAGE_SURCHARGE + NODE_PENALTY_SURCHARGE * host.penalty,
            }
        };
        let build_hop = |from: &Host, to: &Host| match context.get_usable_hop((from.id, to.id)) {
            _ if from.id == to.id => HopEntry::default(),
            Some((link, penalty)) => HopEntry {
                forward: cost_model.compute_hop_cost(link, false),
                token_return: cost_model.compute_hop_cost(link, true),
                surcharge: HOP_PENALTY_SURCHARGE * penalty,
            },
            None => HopEntry { surcharge: UNUSABLE_HOP_SURCHARGE, ..HopEntry::default() },
        };
        Some(Self {
            capacity,
            hosts,
            range_ends,
            tables: hosts.iter().map(build_table).collect(),
            hops: hosts.iter().flat_map(|from| hosts.iter().map(|to| build_hop(from, to))).collect(),
        })
    }

    /// An upper bound on the steps of one `solve_order`.
    pub fn estimate_step_count(&self) -> usize {
        let layer_count = self.capacity.context.layer_count;
        let list_lengths = |host: usize| self.range_ends[host].iter().zip(0..).map(|(end, start)| end - start);
        let hosts = 0..self.hosts.len();
        let total_length: usize = hosts.clone().filter_map(|host| list_lengths(host).max()).sum();
        // A cut can move only by the layers that the hosts have room for beyond the model.
        let spare_count = total_length.saturating_sub(layer_count);
        let cut_count = if self.hosts.len() <= MAX_ENUMERATED_HOST_COUNT { spare_count + 1 } else { layer_count };
        let range_count: usize =
            hosts.map(|host| list_lengths(host).sum::<usize>().min(cut_count * cut_count / 2 + cut_count)).sum();
        range_count + self.hosts.len() * (self.hosts.len() * cut_count.min(layer_count) + layer_count) / 2
    }

    /// The chain over a subsequence of `order` that is best at the arrival rate of `reference`. A chain has a shorter
    /// cycle than `reference` exactly if it has one at that rate, so repeating the call converges on the optimum.
    ///
    /// The return hop depends on the first stage, so it is exact only if `is_first_fixed` makes that `order[0]`.
    pub fn solve_order(&self, order: &[usize], reference: Option<&Solution>, is_first_fixed: bool) -> Option<Solution> {
        let layer_count = self.capacity.context.layer_count;
        let other_session_count = f64::from(self.capacity.get_slot_count() - 1);
        let (arrival_rate, cycle_seconds) = match reference {
            Some(reference) => (other_session_count / reference.cycle_seconds, reference.cycle_seconds),
            None => (0.0, self.get_load(&(*order.first()?, 0..layer_count)).get_residence_seconds(0.0)),
        };
        let first_completable = self.list_first_completable_layers(order)?;

        // `costs[position][end]` is the least cost of the layers before `end` with the last stage on `order[position]`.
        // `starts` has that stage's first layer, and `previous[position][start]` the position before it.
        let width = layer_count + 1;
        let mut costs = vec![f64::INFINITY; order.len() * width];
        let mut starts = vec![0; order.len() * width];
        let mut previous = vec![0; order.len() * width];
        let mut entry_costs = vec![f64::INFINITY; width];
        // The furthest layer at which the hosts before `position` can end, unless that is the model's end.
        let mut last_start = 0;
        for (position, &host) in order.iter().enumerate() {
            let (table, row) = (&self.tables[host], position * width);
            let first_start = first_completable[position].max(1);
            entry_costs[..=last_start].fill(f64::INFINITY);
            if position == 0 || !is_first_fixed {
                entry_costs[0] = self.estimate_return_seconds(host, order);
            }
            for (earlier, &earlier_host) in order[..position].iter().enumerate() {
                let hop = self.get_hop(earlier_host, host);
                let hop_cost = hop.forward.get_seconds(arrival_rate) + hop.surcharge * cycle_seconds;
                for start in first_start..last_start + 1 {
                    let cost = costs[earlier * width + start] + hop_cost;
                    if cost < entry_costs[start] {
                        (entry_costs[start], previous[row + start]) = (cost, earlier);
                    }
                }
            }
            for start in (first_completable[position]..last_start + 1).filter(|&start| entry_costs[start].is_finite()) {
                let base = entry_costs[start] + (table.stage_surcharge - table.movement_sums[start]) * cycle_seconds;
                for end in (start + 1).max(first_completable[position + 1])..=self.range_ends[host][start] {
                    let residence_seconds = self.get_load(&(host, start..end)).get_residence_seconds(arrival_rate);
                    let cost = base + residence_seconds + table.movement_sums[end] * cycle_seconds;
                    if cost < costs[row + end] {
                        (costs[row + end], starts[row + end]) = (cost, start);
                    }
                }
            }
            last_start = self.range_ends[host][last_start].min(layer_count - 1);
        }

        let trace_spans = |mut position: usize| {
            let (mut spans, mut end) = (Vec::new(), layer_count);
            while end > 0 {
                let start = starts[position * width + end];
                spans.push((order[position], start..end));
                (position, end) = (previous[position * width + start], start);
            }
            spans.reverse();
            spans
        };
        let close_cycle = |position: usize| {
            let spans = trace_spans(position);
            let hop = self.get_hop(order[position], spans[0].0);
            let return_cost = hop.token_return.get_seconds(arrival_rate) + hop.surcharge * cycle_seconds;
            (
                costs[position * width + layer_count] - self.estimate_return_seconds(spans[0].0, order) + return_cost,
                spans,
            )
        };
        let complete = (0..order.len()).filter(|position| costs[position * width + layer_count].is_finite());
        let (_, spans) = complete.map(close_cycle).min_by(|a, b| a.0.total_cmp(&b.0))?;
        Some(self.evaluate_spans(spans))
    }

    /// `None` if the solution needs an unusable hop.
    pub fn build_layout(&self, solution: &Solution) -> Option<ChainLayout> {
        let ranges = solution.spans.iter();
        let ranges = ranges.map(|(host, layers)| (self.hosts[*host].id, layers.start as u32..layers.end as u32));
        let layout = self.capacity.context.build_layout(self.capacity.get_slot_count(), ranges);
        let is_usable = crate::list_hops(&layout.stages).all(|hop| self.capacity.context.get_usable_hop(hop).is_some());
        is_usable.then_some(layout)
    }

    /// For each position, the first layer from which the hosts from there on can finish the model. `None` if the
    /// whole order cannot. This confines the program to few states when memory is tight.
    fn list_first_completable_layers(&self, order: &[usize]) -> Option<Vec<usize>> {
        let mut layers = vec![self.capacity.context.layer_count; order.len() + 1];
        for (position, &host) in order.iter().enumerate().rev() {
            layers[position] = self.range_ends[host].partition_point(|&end| end < layers[position + 1]);
        }
        (layers[0] == 0).then_some(layers)
    }

    /// Stands in for the return hop to `first_host` until the last host is known.
    fn estimate_return_seconds(&self, first_host: usize, order: &[usize]) -> f64 {
        let others = order.iter().filter(|&&host| self.hosts[host].id != self.hosts[first_host].id);
        others.map(|&host| self.get_hop(host, first_host).token_return.delay_seconds).reduce(f64::min).unwrap_or(0.0)
    }

    fn evaluate_spans(&self, spans: Vec<Span>) -> Solution {
        let mut cycle = Cycle::default();
        let mut surcharge = 0.0;
        for (index, span @ (host, layers)) in spans.iter().enumerate() {
            let (table, hop) = (&self.tables[*host], self.get_hop(*host, spans[(index + 1) % spans.len()].0));
            cycle.add_stage(self.hosts[*host].id, self.get_load(span));
            cycle.add_hop(if index + 1 == spans.len() { hop.token_return } else { hop.forward });
            let movement = table.movement_sums[layers.end] - table.movement_sums[layers.start];
            surcharge += table.stage_surcharge + movement + hop.surcharge;
        }
        let cycle_seconds = cycle.solve_seconds(self.capacity.get_slot_count());
        Solution { spans, cycle_seconds, objective: cycle_seconds * (1.0 + surcharge) }
    }

    #[inline]
    fn get_load(&self, (host, layers): &Span) -> Load {
        self.tables[*host].load_sums[layers.end] - self.tables[*host].load_sums[layers.start]
    }

    fn get_hop(&self, from: usize, to: usize) -> &HopEntry {
        &self.hops[from * self.hosts.len() + to]
    }
}
