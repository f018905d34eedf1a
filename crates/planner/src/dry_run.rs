//! The plan that a cluster would form, without a cluster.

use crate::{
    ChainLayout, Change, Hop, HopMeasurement, Inputs, PlacementError, Planner, PolicyState, Pool, PoolNode, Workload,
    compute_head_overhead_bytes, compute_stage_overhead_bytes, list_weight_shards, sum_model_disk_bytes,
    sum_shard_disk_bytes,
};
use layerpool_fleet::Fleet;
use layerpool_types::{Availability, LinkEstimate, ModelProfile, NodeId, ShardKey, ShardSet};
use std::collections::{BTreeMap, BTreeSet};

/// Each round measures the new hops of the best plan so far.
const MAX_ROUND_COUNT: usize = 32;

/// The id of the node at `index` of a dry run.
pub fn build_node_id(index: usize) -> NodeId {
    let mut bytes = [0; 32];
    bytes[..4].copy_from_slice(&(index as u32).to_be_bytes());
    NodeId(bytes)
}

/// The inverse of [`build_node_id`].
pub fn get_node_index(id: NodeId) -> usize {
    u32::from_be_bytes(std::array::from_fn(|index| id.0[index])) as usize
}

/// Scales the budgets of `fleet` to the model, and adds each node's buffers, which shrink less than the weights.
pub fn scale_fleet(fleet: &mut Fleet, profile: &ModelProfile) {
    fleet.scale_budgets(
        sum_model_disk_bytes(profile),
        compute_stage_overhead_bytes(profile) + compute_head_overhead_bytes(profile),
    );
}

/// The time of the busiest uplink or Wi-Fi cell, if each shard that `layouts` need beyond it crosses it once. The first
/// machine of `fleet` is the source.
pub fn estimate_uplink_seconds(fleet: &Fleet, profile: &ModelProfile, layouts: &[ChainLayout]) -> f64 {
    let source_segments = BTreeSet::from_iter(fleet.list_segment_path(0));
    let mut crossing_keys = BTreeMap::<usize, ShardSet>::new();
    for stage in layouts.iter().flat_map(|layout| &layout.stages) {
        for index in &source_segments ^ &fleet.list_segment_path(get_node_index(stage.node)).collect() {
            crossing_keys.entry(index).or_default().extend(stage.list_shards(profile.layers.len() as u32));
        }
    }
    let estimate_seconds = |(index, keys): (usize, ShardSet)| {
        let (uplink, airtime) = (fleet.segments[index].uplink?, fleet.segments[index].airtime_bits_per_second);
        let is_upload = source_segments.contains(&index);
        let rate = if is_upload { uplink.upload_bits_per_second } else { uplink.download_bits_per_second };
        Some(8.0 * sum_shard_disk_bytes(profile, keys) as f64 / rate.min(airtime.unwrap_or(u64::MAX)) as f64)
    };
    crossing_keys.into_iter().filter_map(estimate_seconds).fold(0.0, f64::max)
}

impl Pool {
    /// All machines of `fleet`, with their nominal speeds and access links, and no shards.
    pub fn from_fleet(fleet: &Fleet) -> Self {
        let build_node = |(index, machine): (usize, &layerpool_fleet::Machine)| {
            let (uplink, downlink) = fleet.estimate_access_link(index);
            let node = PoolNode {
                slices: Default::default(),
                name: machine.name.clone(),
                is_present: true,
                availability: Availability::Available,
                budget_bytes: machine.budget_bytes,
                disk_budget_bytes: machine.disk_bytes.unwrap_or(u64::MAX),
                other_model_disk_bytes: 0,
                disk_read_bytes_per_second: machine.disk_read_bytes_per_second,
                speed: Some(machine.speed),
                exchange_microseconds: None,
                uplink: Some(uplink),
                downlink: Some(downlink),
                shards: ShardSet::new(),
                traffic: Default::default(),
            };
            (build_node_id(index), node)
        };
        let nodes = fleet.machines.iter().enumerate().map(build_node).collect();
        Self { nodes, group_policy: crate::GroupPolicy::from_environment(), ..Self::default() }
    }

    /// Gives the model's file to the node `id`.
    pub fn set_source(&mut self, id: NodeId, workload: &Workload) {
        let prediction = workload.profile.prediction.as_ref().map(|_| ShardKey::Prediction);
        let keys = list_weight_shards(&workload.profile).chain(prediction);
        self.nodes.entry(id).and_modify(|node| node.shards = keys.collect());
    }
}

/// Runs the leader's loop of deciding and measuring until the first plan stands. The results of `measure_hop`, where
/// `None` is a failed connection, stay in `pool`.
pub fn plan_formation(
    workload: &Workload,
    pool: &mut Pool,
    mut measure_hop: impl FnMut(Hop) -> Option<LinkEstimate>,
) -> Result<Change, PlacementError> {
    let (mut planner, state) = (Planner::default(), PolicyState::default());
    let mut round_count = 0;
    loop {
        let mut decision = planner.decide_changes(&state, 0, Inputs { workload, pool, chains: &[] });
        let change = decision.changes.pop().ok_or(decision.error.unwrap_or(PlacementError::Unreachable))?;
        round_count += 1;
        if change.unmeasured_hops.is_empty() || round_count == MAX_ROUND_COUNT {
            return Ok(change);
        }
        let measure = |&hop| (hop, HopMeasurement { link: measure_hop(hop), measured_at_ms: 0 });
        pool.hops.extend(change.unmeasured_hops.iter().map(measure));
        pool.correct_access_links();
    }
}
