//! The groups that the search may form: which hosts, with which shares, for which layers.

use crate::{
    Workload,
    capacity::{Capacity, compute_prefix_sums},
    compute_exchange_bytes, compute_head_overhead_bytes, compute_member_memory, compute_prediction_memory,
    compute_stage_overhead_bytes,
    context::Host,
    cost::Load,
    cuts::StageTable,
    exchange::GroupLinks,
    get_share_disk_bytes,
    search::SearchOptions,
};
use layerpool_types::{AttentionDivision, ComputeSpeed, ModelProfile, Share, Stage};
use std::{
    cell::{Cell, RefCell},
    collections::HashMap,
    rc::Rc,
};

/// Larger groups gained nothing in any simulated fleet, and the search time grows with the cube of this.
pub(crate) const MAX_MEMBER_COUNT: usize = 12;
/// Shares are multiples of an attention term, or of a few where a layer has more than this many.
const MAX_UNIT_COUNT: usize = 64;
/// Shares of finer units must be faster by this factor, so that errors of measured speeds leave equal machines equal.
const MIN_FINER_SHARE_GAIN: f64 = 1.02;
/// Shares also follow a single rate if it ranks the members differently from their layer times by this factor.
const MIN_DISTINCT_WEIGHT_RATIO: f64 = 1.2;
/// The step between the layer counts for which shares are fitted to the members' memory.
const LAYER_COUNT_FACTOR: f64 = 1.03;
/// The first of those counts, in layers of mean size.
const MIN_LAYER_COUNT: f64 = 0.5;
/// The fraction of the cycle that each further member must gain, since its failure would break the chain.
const MEMBER_SURCHARGE: f64 = 0.005;
/// The steps of the search's budget that one member of one table costs.
const STEPS_PER_MEMBER: usize = 400;

type GroupTables = Rc<[Rc<StageTable>]>;

/// What one share needs on any host.
struct ShareTable {
    /// Running sums over the layers of the memory beyond `Groups::overhead_bytes`.
    memory_sums: Vec<u64>,
    disk_sums: Vec<u64>,
}

/// What one share needs on one host.
struct MemberTable {
    range_ends: Vec<usize>,
    movement_sums: Vec<f64>,
}

/// Builds the tables of groups on demand, and keeps them.
pub(crate) struct Groups<'a, 'b> {
    capacity: &'b Capacity<'a, 'b>,
    hosts: &'b [Host<'a>],
    options: SearchOptions,
    overhead_bytes: u64,
    /// The result of `estimate_layer_bytes`.
    layer_bytes: [f64; 2],
    /// For each layer, the first one with equal costs under any shares.
    equal_layers: Vec<usize>,
    share_tables: RefCell<HashMap<Share, Rc<ShareTable>>>,
    member_tables: RefCell<HashMap<(usize, Share), Rc<MemberTable>>>,
    group_tables: RefCell<HashMap<Vec<usize>, GroupTables>>,
    /// The work of building tables so far, in steps of the search's budget.
    pub step_count: Cell<usize>,
}

impl<'a, 'b> Groups<'a, 'b> {
    pub fn new(capacity: &'b Capacity<'a, 'b>, hosts: &'b [Host<'a>], options: SearchOptions) -> Self {
        let profile = &capacity.context.workload.profile;
        Self {
            capacity,
            hosts,
            options,
            overhead_bytes: compute_stage_overhead_bytes(profile) + compute_exchange_bytes(profile),
            layer_bytes: estimate_layer_bytes(capacity),
            equal_layers: list_equal_layers(profile),
            share_tables: RefCell::default(),
            member_tables: RefCell::default(),
            group_tables: RefCell::default(),
            step_count: Cell::new(0),
        }
    }

    /// One table for each useful choice of shares for the hosts at the indexes `members`. Later ones are slower, and
    /// hold more layers. It is empty if these hosts cannot form a group, or if none of them would gain from it.
    pub fn list_tables(&self, members: &[usize]) -> GroupTables {
        if let Some(tables) = self.group_tables.borrow().get(members) {
            return tables.clone();
        }
        let tables: Rc<[_]> = self.build_tables(members).unwrap_or_default().into();
        self.step_count.set(self.step_count.get() + STEPS_PER_MEMBER * members.len() * tables.len().max(1));
        self.group_tables.borrow_mut().insert(members.to_vec(), tables.clone());
        tables
    }

    fn build_tables(&self, members: &[usize]) -> Option<Vec<Rc<StageTable>>> {
        let (context, cost_model) = (self.capacity.context, &self.capacity.cost_model);
        let hosts = Vec::from_iter(members.iter().map(|&member| &self.hosts[member]));
        let ids = Vec::from_iter(hosts.iter().map(|host| host.id));
        let (mut hop_penalty, middle_layer) = (0.0, context.layer_count.saturating_sub(1) / 2);
        for (index, host) in hosts.iter().enumerate() {
            for &other in &ids[..index] {
                let hops = [(host.id, other), (other, host.id)].map(|hop| context.get_usable_hop(hop));
                let is_possible = other != host.id && host.can_join_group();
                hop_penalty += hops[0].zip(hops[1]).filter(|_| is_possible).map(|(a, b)| a.1 + b.1)?;
            }
        }
        let links = GroupLinks::estimate_group(&context.workload.profile, &context.links, &ids)?;
        // All of the time for prompts counts, as on a busy stage.
        let get_seconds = |load: Load| Load { layer_fraction: 1.0, ..load }.get_residence_seconds(0.0);
        let layer_times = Vec::from_iter(
            hosts.iter().map(|host| get_seconds(cost_model.compute_layer_load(&host.speed, middle_layer))),
        );
        let max_seconds = layer_times.iter().copied().fold(0.0, f64::max);
        if !hosts[0].can_join_group() || 2.0 * links.delay_seconds >= max_seconds {
            return None;
        }
        let pair_speeds = |shares: &[Share]| -> Vec<(ComputeSpeed, Share)> {
            hosts.iter().map(|host| host.speed).zip(shares.iter().copied()).collect()
        };
        let attach_seconds = |(handicap, shares): (f64, Vec<Share>)| {
            (handicap * get_seconds(cost_model.compute_group_load(&pair_speeds(&shares), links, middle_layer)), shares)
        };
        // Reads and arithmetic each wait for their slowest member, so the best shares may follow either rate.
        let list_times = |get_rate: fn(&ComputeSpeed) -> u64| {
            Vec::from_iter(hosts.iter().map(|host| (get_rate(&host.speed).max(1) as f64).recip()))
        };
        let mut weightings = vec![layer_times];
        for times in
            [list_times(|speed| speed.read_bytes_per_second), list_times(|speed| speed.matrix_operations_per_second)]
        {
            let ratios = times.iter().zip(&weightings[0]).map(|(time, layer_time)| time / layer_time);
            let is_distinct =
                ratios.clone().fold(0.0, f64::max) > MIN_DISTINCT_WEIGHT_RATIO * ratios.fold(f64::MAX, f64::min);
            weightings.extend(is_distinct.then_some(times));
        }
        let mut choices = Vec::new();
        weightings.iter().for_each(|times| self.add_share_choices(&hosts, times, &mut choices));
        let mut choices = Vec::from_iter(choices.into_iter().map(attach_seconds));
        choices.retain(|(seconds, _)| *seconds < max_seconds);
        choices.sort_by(|a, b| a.0.total_cmp(&b.0));

        let (mut tables, mut max_ends) = (Vec::new(), Vec::from_iter(0..context.layer_count));
        for (_, shares) in choices {
            let members = Vec::from_iter(members.iter().copied().zip(shares.iter().copied()));
            let member_tables = Vec::from_iter(members.iter().map(|&(host, share)| self.get_member_table(host, share)));
            let find_end = |start: usize| member_tables.iter().map(|table| table.range_ends[start]).min().unwrap_or(0);
            let range_ends = Vec::from_iter((0..context.layer_count).map(find_end));
            if range_ends.iter().zip(&max_ends).all(|(end, max_end)| end <= max_end) {
                continue;
            }
            max_ends.iter_mut().zip(&range_ends).for_each(|(max_end, &end)| *max_end = end.max(*max_end));
            let speeds = pair_speeds(&shares);
            let loads = self.map_layers(|layer| cost_model.compute_group_load(&speeds, links, layer));
            let sum_movement = |layer: usize| member_tables.iter().map(|table| table.movement_sums[layer]).sum();
            tables.push(Rc::new(StageTable {
                disk_cost: None,
                members,
                range_ends,
                load_sums: compute_prefix_sums(loads.into_iter()),
                movement_sums: (0..=context.layer_count).map(sum_movement).collect(),
                inner_hops: cost_model.list_inner_hops(links),
                surcharge: StageTable::compute_surcharge(&hosts, hop_penalty)
                    + MEMBER_SURCHARGE * (hosts.len() - 1) as f64,
            }));
        }
        Some(tables)
    }

    /// Adds the members' current shares, and for each size of a unit and each layer count the fastest shares that should fit.
    /// Each comes with the factor by which it must beat a simpler choice.
    fn add_share_choices(&self, hosts: &[&Host], layer_times: &[f64], choices: &mut Vec<(f64, Vec<Share>)>) {
        let (context, layer_count) = (self.capacity.context, self.capacity.context.layer_count);
        let current = hosts.iter().map(|host| context.find_current_share(host.id)).collect::<Option<Vec<Share>>>();
        let current = current.filter(|shares| choices.is_empty() && Share::is_partition(shares.iter().copied()));
        choices.extend(current.map(|shares| (MIN_FINER_SHARE_GAIN.recip(), shares)));
        let profile = &context.workload.profile;
        let division = &profile.layers[layer_count.saturating_sub(1) / 2].division;
        let term_count = division.queries.part_count as usize;
        let fine_count = (MAX_UNIT_COUNT / 2..=MAX_UNIT_COUNT)
            .rfind(|count| term_count.is_multiple_of(*count) || count.is_multiple_of(term_count.max(1)));
        let unit_counts = [hosts.len(), division.count_kv_heads() as usize, fine_count.unwrap_or(MAX_UNIT_COUNT)];
        let free_bytes =
            Vec::from_iter(hosts.iter().map(|host| host.memory_bytes.saturating_sub(self.overhead_bytes) as f64));
        // The first member of a chain also holds the embedding, and the last one samples.
        let mut memories = [free_bytes.clone(), free_bytes.clone(), free_bytes];
        memories[1][0] -= profile.embedding.resident_bytes as f64;
        memories[2][hosts.len() - 1] -= compute_head_overhead_bytes(profile) as f64;
        for ((rank, unit_count), memories) in
            (0..).zip(unit_counts).flat_map(|units| memories.iter().map(move |memories| (units, memories)))
        {
            let [fixed_bytes, divided_bytes] = self.layer_bytes;
            let count_layers =
                |index: usize, units: f64| memories[index] / (fixed_bytes + divided_bytes * units / unit_count as f64);
            let mut held_count = MIN_LAYER_COUNT;
            while let Some(units) =
                divide_units(unit_count, layer_times, |index, units| count_layers(index, units) >= held_count)
            {
                let limits = units.iter().enumerate().map(|(index, &units)| count_layers(index, units));
                held_count = LAYER_COUNT_FACTOR * limits.fold(f64::INFINITY, f64::min);
                let shares = Share::divide_whole(&units);
                if choices.iter().all(|(_, other)| *other != shares) {
                    choices.push((MIN_FINER_SHARE_GAIN.powi(rank), shares));
                }
                // Layers differ in size, and the head adds to them.
                if held_count > 2.0 * layer_count as f64 {
                    break;
                }
            }
        }
    }

    /// `compute_value` for each layer. It is called once for equal layers.
    fn map_layers<T: Copy>(&self, compute_value: impl Fn(usize) -> T) -> Vec<T> {
        let mut values: Vec<T> = Vec::with_capacity(self.equal_layers.len());
        for (layer, &equal_layer) in self.equal_layers.iter().enumerate() {
            values.push(if equal_layer < layer { values[equal_layer] } else { compute_value(layer) });
        }
        values
    }

    /// A stage of one layer, without its memory.
    fn build_layer_stage(&self, host: &Host, layer: usize, share: Share) -> Stage {
        let context = self.capacity.context;
        let has_prediction_layer =
            context.reserves_prediction_layer && layer + 1 == context.layer_count && share.is_last();
        Stage { share, has_prediction_layer, ..Stage::new(host.id, layer as u32, 1, Default::default()) }
    }

    fn get_share_table(&self, share: Share) -> Rc<ShareTable> {
        let build_table = || {
            let (workload, slot_count) = (self.capacity.context.workload, self.capacity.get_slot_count());
            let (profile, context_tokens) = (&workload.profile, workload.context_tokens);
            let sizes = self.map_layers(|layer| {
                let stage = self.build_layer_stage(&self.hosts[0], layer, share);
                let memory = compute_member_memory(profile, stage.get_layers(), share, slot_count, context_tokens);
                let prediction =
                    compute_prediction_memory(profile, (stage.first_layer, share), slot_count, context_tokens);
                let prediction = prediction.filter(|_| stage.has_prediction_layer).unwrap_or_default();
                let shards = stage.list_shard_shares(profile.layers.len() as u32);
                let disk_bytes: u64 = shards.map(|(key, share)| get_share_disk_bytes(profile, key, share)).sum();
                (memory.get_total_bytes() + prediction.get_total_bytes() - self.overhead_bytes, disk_bytes)
            });
            Rc::new(ShareTable {
                memory_sums: compute_prefix_sums(sizes.iter().map(|size| size.0)),
                disk_sums: compute_prefix_sums(sizes.iter().map(|size| size.1)),
            })
        };
        self.share_tables.borrow_mut().entry(share).or_insert_with(build_table).clone()
    }

    fn get_member_table(&self, host_index: usize, share: Share) -> Rc<MemberTable> {
        let build_table = || {
            let (context, host, table) = (self.capacity.context, &self.hosts[host_index], self.get_share_table(share));
            let is_empty = host.node.shards.len() <= 1 && context.find_current_share(host.id).is_none();
            let sum_layers = |count_bytes: &dyn Fn(&Stage) -> u64| match is_empty {
                true => table.disk_sums.clone(),
                false => compute_prefix_sums(
                    (0..context.layer_count).map(|layer| count_bytes(&self.build_layer_stage(host, layer, share))),
                ),
            };
            let disk_sums = (host.disk_bytes < self.capacity.model_disk_bytes)
                .then(|| sum_layers(&|stage| context.sum_added_disk_bytes(std::slice::from_ref(stage), host.id)));
            let missing_sums = sum_layers(&|stage| context.list_missing_shares(stage).map(|(_, bytes)| bytes).sum());
            let byte_surcharge = self.options.compute_byte_surcharge(self.capacity, host);
            Rc::new(MemberTable {
                range_ends: host.list_range_ends(self.overhead_bytes, &table.memory_sums, disk_sums.as_deref()),
                movement_sums: missing_sums.iter().map(|&byte_count| byte_surcharge * byte_count as f64).collect(),
            })
        };
        self.member_tables.borrow_mut().entry((host_index, share)).or_insert_with(build_table).clone()
    }
}

impl Host<'_> {
    /// Wi-Fi stalls for longer than any block takes. A host that may only keep its layers cannot take a share.
    pub(crate) fn can_join_group(&self) -> bool {
        self.node.is_wired() && self.allowed_layers.is_none()
    }
}

/// The first and the last layer equal no other, since the embedding and the head go with them.
fn list_equal_layers(profile: &ModelProfile) -> Vec<usize> {
    let find_equal = |layer: usize| {
        let shard = &profile.layers[layer];
        let is_unique = layer + 1 == profile.layers.len() || shard.division.attention == AttentionDivision::Undivided;
        (1..layer).find(|&other| !is_unique && profile.layers[other] == *shard).unwrap_or(layer)
    };
    (0..profile.layers.len()).map(find_equal).collect()
}

/// The weights and the cache of a mean layer that every member holds, and those that shares divide.
fn estimate_layer_bytes(capacity: &Capacity) -> [f64; 2] {
    let Workload { profile, context_tokens, .. } = capacity.context.workload;
    let [half, whole] = [Share { start: 0, end: Share::UNIT_COUNT / 2 }, Share::WHOLE].map(|share| {
        let layers = (0..profile.layers.len() as u32).map(|layer| profile.select_layer_share(layer, share));
        let sizes = layers
            .map(|layer| layer.resident_bytes + layer.count_cache_bytes(capacity.get_slot_count(), *context_tokens));
        sizes.sum::<u64>() as f64 / profile.layers.len() as f64
    });
    let fixed_bytes = (2.0 * half - whole).clamp(0.0, whole);
    [fixed_bytes, whole - fixed_bytes]
}

/// Gives each member at least one of `unit_count` units, and only as many as it `has_room` for, so that the slowest
/// member finishes soonest. `None` if the units do not fit.
fn divide_units(unit_count: usize, layer_times: &[f64], has_room: impl Fn(usize, f64) -> bool) -> Option<Vec<f64>> {
    let mut units = vec![1.0; layer_times.len()];
    for _ in 0..unit_count.checked_sub(units.len())? {
        let get_seconds = |index: usize| (units[index] + 1.0) * layer_times[index];
        let candidates = (0..units.len()).filter(|&index| has_room(index, units[index] + 1.0));
        let index = candidates.min_by(|&a, &b| get_seconds(a).total_cmp(&get_seconds(b)))?;
        units[index] += 1.0;
    }
    (0..units.len()).all(|index| has_room(index, units[index])).then_some(units)
}
