//! The best subset, groups and cuts for a given order of hosts, by dynamic programming.

use crate::{
    ChainLayout,
    capacity::{Capacity, compute_prefix_sums},
    context::Host,
    cost::{Cycle, HopCost, Load},
    groups::{Groups, MAX_MEMBER_COUNT},
    paging::DiskCost,
    search::SearchOptions,
};
use layerpool_types::Share;
use std::{borrow::Cow, cell::Cell, ops::Range, rc::Rc, slice::from_ref};

/// Up to this many hosts, the search can try every order, and gets the steps that tight memory saves. With more, those
/// steps would triple its time.
pub(crate) const MAX_ENUMERATED_HOST_COUNT: usize = 8;

/// The surcharges below are fractions of the cycle. This one breaks ties in favor of fewer stages.
const STAGE_SURCHARGE: f64 = 0.0005;
const NODE_PENALTY_SURCHARGE: f64 = 0.1;
const HOP_PENALTY_SURCHARGE: f64 = 0.5;
/// Exceeds the cost of any overloaded server, but is finite, so that an order with fewer unusable hops is better.
const UNUSABLE_HOP_SURCHARGE: f64 = 1e9;

/// Layers on the members of a table.
pub(crate) type Span = (Rc<StageTable>, Range<usize>);

#[derive(Clone, Debug)]
pub(crate) struct Solution {
    pub spans: Vec<Span>,
    pub cycle_seconds: f64,
    /// The cycle with its surcharges, which the search minimizes.
    pub objective: f64,
}

/// The running sums over the layers for one host, or for one group with fixed shares.
#[derive(Debug)]
pub(crate) struct StageTable {
    /// The indexes of the hosts, with their shares.
    pub members: Vec<(usize, Share)>,
    /// For each first layer, the end of the longest range that fits.
    pub range_ends: Vec<usize>,
    pub load_sums: Vec<Load>,
    pub movement_sums: Vec<f64>,
    /// The hops on which a work reaches the further members.
    pub inner_hops: Vec<HopCost>,
    pub surcharge: f64,
    pub disk_cost: Option<DiskCost>,
}

impl StageTable {
    /// `hop_penalty` is the sum over the hops between `members`.
    pub fn compute_surcharge(members: &[&Host], hop_penalty: f64) -> f64 {
        let node_penalty: f64 = members.iter().map(|host| host.penalty).sum();
        STAGE_SURCHARGE + NODE_PENALTY_SURCHARGE * node_penalty + HOP_PENALTY_SURCHARGE * hop_penalty
    }

    pub fn get_first_host(&self) -> usize {
        self.members[0].0
    }

    fn get_last_host(&self) -> usize {
        self.members[self.members.len() - 1].0
    }

    #[inline]
    fn get_load(&self, layers: Range<usize>) -> Load {
        let load = self.load_sums[layers.end] - self.load_sums[layers.start];
        self.disk_cost.as_ref().map_or(load, |cost| load + cost.compute_load(layers))
    }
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
    /// For each host alone.
    pub tables: Vec<Rc<StageTable>>,
    /// With these, hosts that are consecutive in an order may form a group.
    pub groups: Option<Groups<'a, 'b>>,
    /// The ranges and hops that `solve_order` has evaluated.
    step_count: Cell<usize>,
    /// Indexed by `from * hosts.len() + to`.
    hops: Vec<HopEntry>,
}

impl<'a, 'b> Problem<'a, 'b> {
    /// Without `groups`, `None` if the longest ranges of all hosts together are shorter than the model.
    pub fn new(
        capacity: &'b Capacity<'a, 'b>,
        hosts: &'b [Host<'a>],
        options: SearchOptions,
        groups: Option<Groups<'a, 'b>>,
    ) -> Option<Self> {
        let (context, cost_model) = (capacity.context, &capacity.cost_model);
        let range_ends: Vec<Vec<usize>> = hosts.iter().map(|host| capacity.list_range_ends(host)).collect();
        let max_lengths =
            range_ends.iter().filter_map(|ends| ends.iter().zip(0..).map(|(end, start)| end - start).max());
        if groups.is_none() && max_lengths.sum::<usize>() < context.layer_count {
            return None;
        }
        let build_table = |((index, host), range_ends): ((usize, &Host), _)| {
            let byte_surcharge = options.compute_byte_surcharge(capacity, host);
            let get_movement = |layer| {
                byte_surcharge * context.sum_layer_disk_bytes(layer, |key| host.node.shards.contains(&key)) as f64
            };
            Rc::new(StageTable {
                members: vec![(index, Share::WHOLE)],
                range_ends,
                load_sums: compute_prefix_sums(
                    (0..context.layer_count).map(|layer| cost_model.compute_layer_load(&host.speed, layer)),
                ),
                movement_sums: compute_prefix_sums((0..context.layer_count).map(get_movement)),
                inner_hops: Vec::new(),
                surcharge: StageTable::compute_surcharge(&[host], 0.0),
                disk_cost: DiskCost::from_host(capacity, host),
            })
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
            tables: hosts.iter().enumerate().zip(range_ends).map(build_table).collect(),
            groups,
            step_count: Cell::new(0),
            hops: hosts.iter().flat_map(|from| hosts.iter().map(|to| build_hop(from, to))).collect(),
        })
    }

    /// The steps of all calls of `solve_order` so far.
    pub fn count_steps(&self) -> usize {
        self.step_count.get() + self.groups.as_ref().map_or(0, |groups| groups.step_count.get())
    }

    /// An upper bound on the steps of one `solve_order` without groups.
    pub fn estimate_step_count(&self) -> usize {
        let layer_count = self.capacity.context.layer_count;
        let list_lengths = |host: usize| self.tables[host].range_ends.iter().zip(0..).map(|(end, start)| end - start);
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
            None => (0.0, self.tables[*order.first()?].get_load(0..layer_count).get_residence_seconds(0.0)),
        };
        let choices = self.list_choices(order);
        let first_completable = self.list_first_completable_layers(&choices)?;

        // `costs[position][end]` is the least cost of the layers before `end` with the last stage ending on `order[position]`.
        // `stages` has that stage's first layer and table, and `previous[position][start]` the position before its first.
        let width = layer_count + 1;
        let mut costs = vec![f64::INFINITY; order.len() * width];
        let mut stages = vec![(0, &self.tables[0]); order.len() * width];
        let mut previous = vec![0; order.len() * width];
        let mut entry_costs = vec![f64::INFINITY; width];
        // The furthest layer at which the hosts before each position can end, unless that is the model's end.
        let (mut last_starts, mut step_count) = (vec![0; order.len() + 1], 0);
        for (position, &host) in order.iter().enumerate() {
            let (row, last_start) = (position * width, last_starts[position]);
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
            step_count += position * (last_start + 1).saturating_sub(first_start) / 8 + width;
            let starts = first_completable[position]..last_start + 1;
            for tables in choices[position].chunk_by(|a, b| a.members.len() == b.members.len()) {
                let next_position = position + tables[0].members.len();
                let inner_seconds: f64 = tables[0].inner_hops.iter().map(|hop| hop.get_seconds(arrival_rate)).sum();
                let last_row = (next_position - 1) * width;
                for start in starts.clone().filter(|&start| entry_costs[start].is_finite()) {
                    let mut first_end = (start + 1).max(first_completable[next_position]);
                    // Each range takes the fastest shares that hold it.
                    for table in tables {
                        let surcharge = table.surcharge - table.movement_sums[start];
                        let base = entry_costs[start] + inner_seconds + surcharge * cycle_seconds;
                        let ends = first_end..table.range_ends[start] + 1;
                        (first_end, step_count) = (first_end.max(ends.end), step_count + ends.len() + 1);
                        for end in ends {
                            let residence_seconds = table.get_load(start..end).get_residence_seconds(arrival_rate);
                            let cost = base + residence_seconds + table.movement_sums[end] * cycle_seconds;
                            if cost < costs[last_row + end] {
                                (costs[last_row + end], stages[last_row + end]) = (cost, (start, table));
                            }
                        }
                    }
                }
                let ends = tables.iter().map(|table| table.range_ends[last_start].min(layer_count - 1));
                last_starts[next_position] = ends.fold(last_starts[next_position], usize::max);
            }
        }
        self.step_count.set(self.step_count.get() + step_count);

        let trace_spans = |mut position: usize| {
            let (mut spans, mut end) = (Vec::new(), layer_count);
            while end > 0 {
                let (start, table) = stages[position * width + end];
                spans.push((table.clone(), start..end));
                (position, end) = (previous[(position + 1 - table.members.len()) * width + start], start);
            }
            spans.reverse();
            spans
        };
        let close_cycle = |position: usize| {
            let spans = trace_spans(position);
            let first_host = spans[0].0.get_first_host();
            let hop = self.get_hop(order[position], first_host);
            let return_cost = hop.token_return.get_seconds(arrival_rate) + hop.surcharge * cycle_seconds;
            (
                costs[position * width + layer_count] - self.estimate_return_seconds(first_host, order) + return_cost,
                spans,
            )
        };
        let complete = (0..order.len()).filter(|position| costs[position * width + layer_count].is_finite());
        let (_, spans) = complete.map(close_cycle).min_by(|a, b| a.0.total_cmp(&b.0))?;
        Some(self.evaluate_spans(spans))
    }

    /// `None` if the solution needs an unusable hop.
    pub fn build_layout(&self, solution: &Solution) -> Option<ChainLayout> {
        let members = solution.spans.iter().flat_map(|(table, layers)| {
            let layers = layers.start as u32..layers.end as u32;
            table.members.iter().map(move |&(host, share)| (self.hosts[host].id, layers.clone(), share))
        });
        let layout = self.capacity.context.build_group_layout(self.capacity.get_slot_count(), members);
        let is_usable = crate::list_hops(&layout.stages).all(|hop| self.capacity.context.get_usable_hop(hop).is_some());
        is_usable.then_some(layout)
    }

    /// For each position, the tables of the stages that can begin there, by ascending member count.
    fn list_choices(&self, order: &[usize]) -> Vec<Cow<'_, [Rc<StageTable>]>> {
        let list_tables = |position: usize| {
            let mut tables = Cow::Borrowed(from_ref(&self.tables[order[position]]));
            if let Some(groups) = &self.groups {
                for end in position + 2..=order.len().min(position + MAX_MEMBER_COUNT) {
                    tables.to_mut().extend_from_slice(&groups.list_tables(&order[position..end]));
                }
            }
            tables
        };
        (0..order.len()).map(list_tables).collect()
    }

    /// For each position, the first layer from which the hosts from there on can finish the model. `None` if the
    /// whole order cannot. This confines the program to few states when memory is tight.
    fn list_first_completable_layers(&self, choices: &[Cow<[Rc<StageTable>]>]) -> Option<Vec<usize>> {
        let mut layers = vec![self.capacity.context.layer_count; choices.len() + 1];
        for (position, tables) in choices.iter().enumerate().rev() {
            let find_first_layer = |table: &Rc<StageTable>| {
                table.range_ends.partition_point(|&end| end < layers[position + table.members.len()])
            };
            layers[position] = tables.iter().map(find_first_layer).min()?;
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
        for (index, (table, layers)) in spans.iter().enumerate() {
            let hop = self.get_hop(table.get_last_host(), spans[(index + 1) % spans.len()].0.get_first_host());
            cycle.add_stage(self.hosts[table.get_first_host()].id, table.get_load(layers.clone()));
            table.inner_hops.iter().for_each(|&hop| cycle.add_hop(hop));
            cycle.add_hop(if index + 1 == spans.len() { hop.token_return } else { hop.forward });
            let movement = table.movement_sums[layers.end] - table.movement_sums[layers.start];
            surcharge += table.surcharge + movement + hop.surcharge;
        }
        let cycle_seconds = cycle.solve_seconds(self.capacity.get_slot_count());
        Solution { spans, cycle_seconds, objective: cycle_seconds * (1.0 + surcharge) }
    }

    fn get_hop(&self, from: usize, to: usize) -> &HopEntry {
        &self.hops[from * self.hosts.len() + to]
    }
}
