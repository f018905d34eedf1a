//! Repairs in which several machines share the lost layers, so that their disks load side by side. A machine without
//! room for its part keeps experts on disk. `journal/paged-plans.md` has the options.

use crate::{
    ChainLayout,
    capacity::Capacity,
    compute_stage_overhead_bytes,
    context::{Context, Host, list_slot_counts},
    get_shard_disk_bytes, get_share_disk_bytes,
    objective::Horizon,
    paging::{list_host_sets, search_paged_chain},
    repair::groups::{Fit, list_group_repairs},
    repair::{RepairGoal, build_shifting_hosts},
    sum_assigned_bytes,
};
use layerpool_types::{NodeId, ShardKey, ShardSet, Share, Stage, list_groups};
use std::{collections::BTreeMap, slice::from_ref};

/// Streams stand still while a machine reads its new layers. A load of this length halves the value of a takeover.
const LONG_LOAD_SECONDS: f64 = 6.0;
/// A repair in memory that has all slots is kept unless a shared one has this multiple of its value.
const MIN_GAIN: f64 = 1.25;
/// A layer that a machine must fetch, and each copy that it keeps for other standbys, adds this fraction to its cost.
const TRANSFER_SURCHARGE: f64 = 1.0;
const COPY_SURCHARGE: f64 = 0.1;
const MAX_SPARE_COUNT: usize = 16;
/// For the search that ignores who has which layers.
const MOVEMENT_SURCHARGE: f64 = 1.0;

/// Chooses between `resident`, the result of `repair_chain`, and the repairs of this module. The machines keep the
/// shards of `standbys` too.
pub(crate) fn choose_takeover<'a>(
    context: &Context<'a>,
    (broken, standbys): (&ChainLayout, &[ChainLayout]),
    (spares, goal): (&[Host<'a>], RepairGoal),
    resident: Option<ChainLayout>,
) -> Option<ChainLayout> {
    let resident_slot_count = resident.as_ref().map_or(0, |layout| layout.slot_count);
    let is_complete = resident_slot_count >= broken.slot_count;
    if !context.can_page() || is_complete && goal == RepairGoal::KeepSlots {
        return resident;
    }
    let (horizon, min_slot_count) = match goal {
        RepairGoal::EndOutage => (Horizon::REPAIR, 1),
        RepairGoal::KeepSlots => (Horizon::PLAN, 1),
        RepairGoal::PrepareCopies { min_slot_count } => (Horizon::PLAN, min_slot_count),
    };
    let estimate_value = |layout: &ChainLayout| {
        context.estimate_tokens(from_ref(layout), broken.slot_count, horizon)
            * compute_load_discount(context, layout, goal)
    };
    let select_best = |layouts: Vec<ChainLayout>| {
        layouts.into_iter().map(|layout| (estimate_value(&layout), layout)).max_by(|a, b| a.0.total_cmp(&b.0))
    };
    let is_kept = |stage: &&Stage| context.build_host(stage.node).is_some() && !context.is_contested(stage.node);
    let kept = Vec::from_iter(broken.stages.iter().filter(is_kept));
    let search_slots = |slot_count| {
        let takeover = Takeover::new(context, slot_count, &kept, standbys);
        let mut shared = takeover.map_or(Vec::new(), |takeover| takeover.list_layouts(spares));
        shared.extend(list_group_repairs(
            &Capacity::new(context, slot_count),
            (broken, &kept),
            spares,
            Fit::PageExperts,
        ));
        let search_anew = || {
            let hosts = build_shifting_hosts(context, &kept, spares);
            search_paged_chain(context, &hosts, slot_count, (horizon, MOVEMENT_SURCHARGE))
        };
        select_best(shared).or_else(|| select_best(Vec::from_iter((!is_complete).then(search_anew).flatten())))
    };
    let is_useful =
        |count: &u32| *count >= min_slot_count && (*count > resident_slot_count || *count == broken.slot_count);
    let Some((value, layout)) = list_slot_counts(broken.slot_count).take_while(is_useful).find_map(search_slots) else {
        return resident;
    };
    // Fewer slots are worth only a much shorter outage, since a restoration would follow.
    let is_preferred = |resident: &ChainLayout| match is_complete {
        true => MIN_GAIN * estimate_value(resident) >= value,
        false => {
            let estimate_seconds = |layout| context.estimate_transfer_seconds(from_ref(layout));
            goal == RepairGoal::EndOutage
                && estimate_seconds(&layout) > estimate_seconds(resident) + LONG_LOAD_SECONDS
                && estimate_value(resident) > value
        }
    };
    Some(resident.filter(is_preferred).unwrap_or(layout))
}

/// The fraction of a repair's value that remains because streams wait for its load.
pub(crate) fn compute_load_discount(context: &Context, layout: &ChainLayout, goal: RepairGoal) -> f64 {
    match goal {
        RepairGoal::KeepSlots => 1.0,
        _ => (1.0 + (estimate_load_seconds(context, layout) / LONG_LOAD_SECONDS).powi(2)).recip(),
    }
}

/// The longest time in which a node reads the weights that no current chain assigns to it.
fn estimate_load_seconds(context: &Context, layout: &ChainLayout) -> f64 {
    let mut seconds = BTreeMap::<NodeId, f64>::new();
    for stage in &layout.stages {
        let is_loaded = |&(key, share): &(ShardKey, Share)| context.is_share_assigned(stage.node, key, share);
        let added = stage.list_shard_shares(context.layer_count as u32).filter(|part| !is_loaded(part));
        let byte_count: u64 =
            added.map(|(key, share)| get_share_disk_bytes(&context.workload.profile, key, share)).sum();
        *seconds.entry(stage.node).or_default() +=
            byte_count as f64 / context.pool.nodes[&stage.node].get_disk_read_rate() as f64;
    }
    seconds.into_values().fold(0.0, f64::max)
}

/// A chain whose surviving stages keep their layers.
struct Takeover<'a, 'b> {
    capacity: Capacity<'a, 'b>,
    /// With all of their weights in memory.
    kept: Vec<Stage>,
    lost_layers: Vec<u32>,
    /// The shards that each node stores only for other standbys.
    copies: BTreeMap<NodeId, ShardSet>,
}

/// A machine that may take lost layers.
struct Receiver<'a> {
    host: Host<'a>,
    /// The memory of its stages, with the buffers of the added one.
    used_bytes: u64,
    /// The time that it computes for a token, and for each added layer.
    busy_seconds: f64,
    layer_seconds: f64,
    /// The lost layers that it has on disk, and those for which its disk has room.
    stored_count: usize,
    max_count: usize,
    copy_count: usize,
    added_count: usize,
}

impl<'a, 'b> Takeover<'a, 'b> {
    /// `None` if a group has lost a member.
    fn new(context: &'b Context<'a>, slot_count: u32, kept: &[&Stage], standbys: &[ChainLayout]) -> Option<Self> {
        let members = kept.iter().map(|stage| (stage.node, stage.get_layers(), stage.share));
        let kept = Vec::from_iter(members.map(|member| context.build_stage(slot_count, member)));
        list_groups(&kept)
            .all(|members| Share::is_partition(members.iter().map(|member| member.share)))
            .then_some(())?;
        let is_lost = |layer: &u32| kept.iter().all(|stage| !stage.get_layers().contains(layer));
        let lost_layers = (0..context.layer_count as u32).filter(is_lost).collect();
        let mut copies = BTreeMap::<NodeId, ShardSet>::new();
        for stage in standbys.iter().flat_map(|standby| &standby.stages) {
            let keys = stage.list_shards(context.layer_count as u32);
            copies.entry(stage.node).or_default().extend(keys.filter(|&key| !context.is_assigned(stage.node, key)));
        }
        Some(Self { capacity: Capacity::new(context, slot_count), kept, lost_layers, copies })
    }

    /// The fastest chain, and the one that loads soonest, with and without the machines that are expected to leave.
    fn list_layouts(&self, spares: &[Host<'a>]) -> Vec<ChainLayout> {
        let context = self.capacity.context;
        let mut hosts = build_shifting_hosts(context, &Vec::from_iter(&self.kept), &[]);
        hosts.extend(self.capacity.rank_hosts(spares.to_vec()).into_iter().take(MAX_SPARE_COUNT));
        hosts.retain(|host| host.allowed_layers.is_none());
        let mut layouts = Vec::new();
        for hosts in list_host_sets(context, &hosts) {
            for max_load_seconds in [f64::INFINITY, LONG_LOAD_SECONDS, LONG_LOAD_SECONDS / 2.0] {
                let receivers = hosts.iter().map(|host| self.build_receiver(host)).collect();
                let layout =
                    self.divide_layers(receivers, max_load_seconds).map(|receivers| self.build_layout(receivers));
                layouts.extend(layout.filter(|layout| !layouts.contains(layout)));
            }
        }
        layouts.iter().filter_map(|layout| context.complete_paged_layout(layout)).collect()
    }

    fn build_receiver(&self, host: &Host<'a>) -> Receiver<'a> {
        let (context, profile) = (self.capacity.context, &self.capacity.context.workload.profile);
        let own_stages = self.kept.iter().filter(|stage| stage.node == host.id);
        let is_lost = |layer| self.lost_layers.contains(&layer);
        let is_neighbor = own_stages.clone().any(|stage| {
            stage.share.is_whole() && (is_lost(stage.get_layers().end) || is_lost(stage.first_layer.wrapping_sub(1)))
        });
        let count_layers = |stage: &Stage| {
            let resident_bytes =
                stage.get_layers().map(|layer| profile.layers[layer as usize].resident_bytes).sum::<u64>();
            f64::from(stage.layer_count) * (stage.memory.weight_bytes as f64 / resident_bytes as f64).min(1.0)
        };
        let layer_seconds = self.capacity.estimate_layer_seconds(host).0;
        let copies = self.copies.get(&host.id).into_iter().flatten();
        let copy_bytes: u64 = copies.clone().map(|&key| get_shard_disk_bytes(profile, key)).sum();
        let free_bytes = host.disk_bytes.saturating_sub(copy_bytes);
        let is_stored = |layer: &&u32| host.node.shards.contains(&ShardKey::Layer(**layer));
        let disk_bytes = self.compute_layer_mean(|layer| context.sum_layer_disk_bytes(layer, |_| false));
        Receiver {
            host: host.clone(),
            used_bytes: sum_assigned_bytes(&self.kept, host.id)
                + if is_neighbor { 0 } else { compute_stage_overhead_bytes(profile) },
            busy_seconds: own_stages.map(count_layers).sum::<f64>() * layer_seconds,
            layer_seconds,
            stored_count: self.lost_layers.iter().filter(is_stored).count(),
            max_count: (free_bytes / disk_bytes.max(1)) as usize,
            copy_count: copies.count(),
            added_count: 0,
        }
    }

    fn compute_layer_mean(&self, count_bytes: impl Fn(usize) -> u64) -> u64 {
        let byte_count: u64 = self.lost_layers.iter().map(|&layer| count_bytes(layer as usize)).sum();
        byte_count.div_ceil(self.lost_layers.len().max(1) as u64)
    }

    /// Gives each layer in turn to the machine that is then least busy, among those that load in `max_load_seconds` or
    /// else soonest.
    fn divide_layers(&self, mut receivers: Vec<Receiver<'a>>, max_load_seconds: f64) -> Option<Vec<Receiver<'a>>> {
        let (capacity, profile) = (&self.capacity, &self.capacity.context.workload.profile);
        let memory_bytes = self
            .compute_layer_mean(|layer| capacity.get_stage_bytes(layer..layer + 1) - capacity.get_stage_bytes(0..0));
        let disk_bytes = self.compute_layer_mean(|layer| profile.layers[layer].disk_bytes);
        let pageable_bytes = self.compute_layer_mean(|layer| profile.count_pageable_bytes(layer as u32, Share::WHOLE));
        let compute_cost = |receiver: &Receiver| {
            let (node, count) = (receiver.host.node, receiver.added_count as u64 + 1);
            let excess_bytes = (receiver.used_bytes + count * memory_bytes).saturating_sub(receiver.host.memory_bytes);
            let own_stages = self.kept.iter().filter(|stage| stage.node == receiver.host.id);
            let max_excess_bytes = node.disk_read_bytes_per_second.map_or(0, |_| {
                count * pageable_bytes + own_stages.map(|stage| stage.count_pageable_bytes(profile)).sum::<u64>()
            });
            let disk_seconds = capacity.cost_model.compute_disk_load(node, excess_bytes).get_residence_seconds(0.0);
            let seconds = receiver.busy_seconds + count as f64 * receiver.layer_seconds + disk_seconds;
            let surcharge = COPY_SURCHARGE * receiver.copy_count as f64
                + if receiver.added_count < receiver.stored_count { 0.0 } else { TRANSFER_SURCHARGE };
            let load_seconds = (count * disk_bytes) as f64 / node.get_disk_read_rate() as f64;
            // The bits of non-negative floats are ordered like their values.
            let cost = [(load_seconds / max_load_seconds).ceil(), seconds * (1.0 + surcharge)].map(f64::to_bits);
            (excess_bytes <= max_excess_bytes && receiver.added_count < receiver.max_count).then_some(cost)
        };
        for _ in &self.lost_layers {
            let costs = receivers.iter_mut().filter_map(|receiver| Some((compute_cost(receiver)?, receiver)));
            costs.min_by_key(|(cost, _)| *cost)?.1.added_count += 1;
        }
        receivers.retain(|receiver| receiver.added_count > 0);
        Some(receivers)
    }

    /// Each receiver takes consecutive lost layers: those that it stores, or else those beside its own stage.
    fn build_layout(&self, mut receivers: Vec<Receiver>) -> ChainLayout {
        let mut members = Vec::from_iter(self.kept.iter().map(|stage| (stage.node, stage.get_layers(), stage.share)));
        let mut layers = &self.lost_layers[..];
        while !receivers.is_empty() {
            let compute_rank = |index: &usize| {
                let Receiver { host, added_count, .. } = &receivers[*index];
                let is_stored = |layer: &&u32| host.node.shards.contains(&ShardKey::Layer(**layer));
                let stored_count = layers[..*added_count].iter().filter(is_stored).count();
                let later_count = layers[*added_count..].iter().filter(is_stored).count();
                let own_stages = self.kept.iter().filter(|stage| stage.node == host.id);
                let precedes = own_stages.clone().any(|stage| stage.get_layers().end == layers[0]);
                let follows = own_stages.clone().any(|stage| stage.first_layer == layers[layers.len() - 1] + 1);
                (added_count - stored_count + later_count.min(1) * (added_count - stored_count), !precedes, follows)
            };
            let receiver = receivers.remove((0..receivers.len()).min_by_key(compute_rank).unwrap_or(0));
            let (own_layers, other_layers) = layers.split_at(receiver.added_count);
            members.extend(own_layers.iter().map(|&layer| (receiver.host.id, layer..layer + 1, Share::WHOLE)));
            layers = other_layers;
        }
        members.sort_by_key(|(_, layers, _)| layers.start);
        self.capacity.context.build_group_layout(self.capacity.get_slot_count(), members.into_iter())
    }
}
