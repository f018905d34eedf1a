//! Why each node is or is not used.

use crate::{
    ChainLayout, Inputs, PolicyState, PoolNode,
    capacity::Capacity,
    context::{Context, Host},
    penalty::{IMPROVEMENT_PENALTY_LIMIT, RESTORATION_PENALTY_LIMIT},
    sum_assigned_bytes,
};
use layerpool_types::{Availability, NodeId, Stage, format_bit_rate, format_size};
use std::collections::BTreeMap;

/// Says for every node of the pool why it is or is not used.
pub fn explain_nodes(state: &PolicyState, now_ms: u64, inputs: Inputs) -> BTreeMap<NodeId, String> {
    let context = Context::new(state, now_ms, inputs);
    let mut stages: BTreeMap<NodeId, Vec<&Stage>> = BTreeMap::new();
    for stage in inputs.chains.iter().flat_map(|current| &current.chain.stages) {
        stages.entry(stage.node).or_default().push(stage);
    }
    let first_layout = inputs.chains.first().map(|current| ChainLayout::from(&current.chain));
    let slot_count = first_layout.as_ref().map_or(inputs.workload.session_count, |layout| layout.slot_count);
    let capacity = Capacity::new(&context, slot_count);
    let members = stages.keys().filter_map(|&id| context.build_host(id));
    let member_seconds = members.map(|host| capacity.estimate_layer_seconds(&host)).map(|(load, hop)| load + hop);
    let slowest_member_seconds = member_seconds.reduce(f64::max);

    let explain_node = |id: NodeId, node: &PoolNode| match (stages.get(&id), node.describe_unavailability()) {
        (Some(stages), None) => describe_stages(node, stages),
        (Some(stages), Some(cause)) => format!("{}, but {cause}", describe_stages(node, stages)),
        (None, Some(cause)) => format!("not used: it {cause}"),
        (None, None) => match context.build_host(id) {
            None if node.speed.is_none() => "not used: its compute speed is not measured".to_owned(),
            None => "not used: it runs on battery".to_owned(),
            Some(_) if inputs.workload.forced_placement.is_some() => "not named in the forced placement".to_owned(),
            Some(host) => explain_spare(&capacity, &host, slowest_member_seconds),
        },
    };
    inputs.pool.nodes.iter().map(|(&id, node)| (id, explain_node(id, node))).collect()
}

impl PoolNode {
    /// Completes a sentence that starts with the node's name.
    pub(crate) fn describe_unavailability(&self) -> Option<&'static str> {
        match self.availability {
            Availability::Paused => Some("is paused by its owner"),
            Availability::MemoryPressure => Some("is short of memory"),
            _ if !self.is_present => Some("is absent"),
            Availability::Draining => Some("is draining"),
            Availability::Available | Availability::OnBattery => None,
        }
    }
}

fn describe_stages(node: &PoolNode, stages: &[&Stage]) -> String {
    let ranges: Vec<String> =
        stages.iter().map(|stage| format!("{}-{}", stage.first_layer, stage.get_layers().end - 1)).collect();
    let byte_count = sum_assigned_bytes(stages.iter().copied(), stages[0].node);
    let prefix = if stages[0].share.is_whole() { String::new() } else { format!("{} of ", stages[0].share) };
    format!(
        "holds {prefix}layers {} in {} of its {}",
        ranges.join(" and "),
        format_size(byte_count),
        format_size(node.budget_bytes)
    )
}

fn explain_spare(capacity: &Capacity, host: &Host, slowest_member_seconds: Option<f64>) -> String {
    let node = host.node;
    let smallest_bytes = capacity.get_smallest_stage_bytes();
    if host.memory_bytes < smallest_bytes {
        let (needed, budget) = (format_size(smallest_bytes), format_size(node.budget_bytes));
        return format!(
            "not used: one layer with its cache needs {needed}, which its budget of {budget} does not leave"
        );
    }
    if capacity.list_range_ends(host).iter().zip(0..).all(|(&end, start)| end == start) {
        return format!("not used: its disk budget of {} holds no layer", format_size(node.disk_budget_bytes));
    }
    let Some(member_seconds) = slowest_member_seconds else { return "waiting for a plan".to_owned() };
    let (compute_seconds, hop_seconds) = capacity.estimate_layer_seconds(host);
    let slowdown = (compute_seconds + hop_seconds) / member_seconds;
    let (uplink, downlink) = (node.get_uplink(), node.get_downlink());
    if host.penalty >= RESTORATION_PENALTY_LIMIT {
        "spare: it failed recently and repeatedly, and is used only for a repair or for waiting requests until it has been stable".to_owned()
    } else if host.penalty >= IMPROVEMENT_PENALTY_LIMIT {
        "spare: it failed recently, and is not used merely for speed until it has been stable".to_owned()
    } else if node.uplink.is_none() {
        "spare: its link is not measured yet".to_owned()
    } else if slowdown < 1.2 {
        "spare: adding it would not gain enough to repay another hop and a reload".to_owned()
    } else if hop_seconds > compute_seconds / 2.0 {
        format!(
            "spare: over its link ({}, {:.1} ms round trip, {:.1}% loss) a layer would take {slowdown:.1} times as long as on the slowest node in use",
            format_bit_rate(uplink.bits_per_second.min(downlink.bits_per_second)),
            f64::from(uplink.round_trip_microseconds) / 1e3,
            f64::from(uplink.loss_per_million) / 1e4,
        )
    } else {
        format!("spare: it would take {slowdown:.1} times as long to compute a layer as the slowest node in use")
    }
}
