//! The one change to the machines that would make the chats fastest. Each candidate is applied to a copy of the pool,
//! which is then planned as usual.

use crate::{
    ChainLayout, Inputs, PolicyState, Pool, PoolNode,
    capacity::Capacity,
    context::{Context, count_slots, list_nodes},
    improvement::{MIN_GAIN, MIN_NEW_NODE_GAIN},
    policy::search_formation,
};
use layerpool_types::{LinkEstimate, NodeId, format_bit_rate, format_size};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, fmt};

/// A smaller gain is within the errors of predictions.
const MIN_ADVISED_GAIN: f64 = 1.08;
/// A cheaper change is preferred if it has this fraction of the best one's gain.
const MIN_CHEAPER_GAIN_FRACTION: f64 = 0.6;
/// No single machine of a larger plan gains `MIN_ADVISED_GAIN`, and each candidate costs a search.
const MAX_MEMBER_COUNT: usize = 32;
/// A purchase outlasts any transfer.
const HORIZON_SECONDS: f64 = 365.0 * 24.0 * 3600.0;
const MEMORY_UNIT_BYTES: u64 = 1_000_000_000;
const WIRED_LINK: LinkEstimate = LinkEstimate {
    bits_per_second: 1_000_000_000,
    round_trip_microseconds: 150,
    spread_microseconds: 0,
    loss_per_million: 0,
    was_wired: true,
};
const FAST_LINK: LinkEstimate = LinkEstimate { bits_per_second: 10_000_000_000, ..WIRED_LINK };
/// Of the machine that `Action::AddMachine` adds.
const ADDED_NODE_ID: NodeId = NodeId([u8::MAX; 32]);

/// A change with its predicted effect. `Display` gives a sentence that contains the machines' names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Advice {
    #[serde(flatten)]
    pub action: Action,
    /// For each session with all slots in use, before and after the change.
    pub tokens_per_second: f64,
    pub new_tokens_per_second: f64,
}

/// In the order of their cost. `node` is a name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case")]
pub enum Action {
    EndForcedPlacement,
    RemoveMachine {
        node: String,
    },
    WireMachine {
        node: String,
    },
    AddMemory {
        added_bytes: u64,
        node: String,
    },
    /// For all wired machines.
    UpgradeNetwork,
    /// A copy of `node`.
    AddMachine {
        node: String,
    },
}

impl fmt::Display for Advice {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [wired_rate, fast_rate] = [WIRED_LINK, FAST_LINK].map(|link| format_bit_rate(link.bits_per_second));
        let action = match &self.action {
            Action::EndForcedPlacement => "Let the planner choose the placement".to_owned(),
            Action::RemoveMachine { node } => format!("Pause or remove {node}"),
            Action::WireMachine { node } => format!("Connect {node} by cable at {wired_rate}"),
            Action::AddMemory { added_bytes, node } => {
                format!("Give {node} {} more memory", format_size(*added_bytes))
            }
            Action::UpgradeNetwork => format!("Connect the wired machines to one switch at {fast_rate}"),
            Action::AddMachine { node } => format!("Add a machine like {node}"),
        };
        let percent = 100.0 * (self.new_tokens_per_second / self.tokens_per_second - 1.0);
        write!(formatter, "{action}: chats would be {percent:.0}% faster (predicted)")
    }
}

/// The change that would help the chains of `inputs` most, or a cheaper one that helps nearly as much. `None` without
/// chains, or if nothing gains enough. It runs about ten searches, which can take seconds, so keep its result.
pub fn find_best_change(inputs: Inputs) -> Option<Advice> {
    let state = PolicyState::default();
    let context = Context::new(&state, 0, inputs).with_drafter_room_check();
    let current = Vec::from_iter(inputs.chains.iter().map(|current| ChainLayout::from(&current.chain)));
    let throughput = context.sum_throughput(&current);
    if throughput == 0.0 || list_nodes(&current).count() > MAX_MEMBER_COUNT {
        return None;
    }
    // The throughputs of the current chains and of the best ones.
    let predict_throughputs = |pool: &Pool| {
        let mut context = Context::new(&state, 0, Inputs { pool, ..inputs }).with_drafter_room_check();
        context.horizon.seconds = HORIZON_SECONDS;
        let searched = search_formation(&context, count_slots(&current));
        (context.sum_throughput(&current), searched.map_or(0.0, |layouts| context.sum_throughput(&layouts)))
    };
    let (_, unchanged_throughput) = predict_throughputs(inputs.pool);
    let evaluate_action = |(action, pool): (Action, Pool)| {
        let (kept, searched) = predict_throughputs(&pool);
        let choose_plan = |min_gain: f64| if searched >= min_gain * kept { searched } else { kept };
        // A purchase gets no credit for what a replan alone would gain.
        let (new_throughput, reference) = match action {
            Action::EndForcedPlacement | Action::RemoveMachine { .. } => (searched, throughput),
            Action::AddMachine { .. } => (choose_plan(MIN_NEW_NODE_GAIN), throughput.max(unchanged_throughput)),
            _ => (choose_plan(MIN_GAIN), throughput.max(unchanged_throughput)),
        };
        (new_throughput >= MIN_ADVISED_GAIN * reference).then_some((action, new_throughput))
    };
    let candidates = match inputs.workload.forced_placement {
        Some(_) => vec![(Action::EndForcedPlacement, inputs.pool.clone())],
        None => list_candidates(&context, &current),
    };
    let results = Vec::from_iter(candidates.into_iter().filter_map(evaluate_action));
    let max_gain = results.iter().map(|(_, new_throughput)| new_throughput - throughput).reduce(f64::max)?;
    let is_helpful = |result: &(Action, f64)| result.1 - throughput >= MIN_CHEAPER_GAIN_FRACTION * max_gain;
    let (action, new_throughput) = results.into_iter().filter(is_helpful).min_by(|a, b| a.0.cmp(&b.0))?;
    let slot_count = f64::from(count_slots(&current));
    Some(Advice {
        action,
        tokens_per_second: throughput / slot_count,
        new_tokens_per_second: new_throughput / slot_count,
    })
}

/// Each action that might help, with the pool after it.
fn list_candidates(context: &Context, current: &[ChainLayout]) -> Vec<(Action, Pool)> {
    let (pool, members) = (context.pool, BTreeSet::from_iter(list_nodes(current)));
    let capacity = Capacity::new(context, current[0].slot_count);
    let mut hosts = context.list_hosts(|_| true);
    // Fastest first. The bits of non-negative floats are ordered like their values.
    hosts.sort_by_cached_key(|host| (capacity.estimate_layer_seconds(host).0.to_bits(), !host.memory_bytes));
    let change_node = |id: NodeId, update_node: &dyn Fn(&mut PoolNode)| {
        let mut pool = pool.clone();
        pool.nodes.entry(id).and_modify(update_node);
        pool
    };
    let mut candidates = Vec::new();

    if let Some(slowest) = hosts.iter().rfind(|host| members.contains(&host.id)) {
        let action = Action::RemoveMachine { node: slowest.node.name.clone() };
        candidates.push((action, change_node(slowest.id, &|node| node.is_present = false)));
    }

    let get_rate = |node: &PoolNode| node.get_uplink().bits_per_second.min(node.get_downlink().bits_per_second);
    let unwired =
        hosts.iter().filter(|host| !host.node.is_wired() || get_rate(host.node) < WIRED_LINK.bits_per_second / 2);
    let worst_member = unwired.clone().filter(|host| members.contains(&host.id)).min_by_key(|host| get_rate(host.node));
    for host in worst_member.into_iter().chain(unwired.filter(|host| !members.contains(&host.id)).take(1)) {
        candidates
            .push((Action::WireMachine { node: host.node.name.clone() }, replace_links(pool, &[host.id], WIRED_LINK)));
    }
    let wired_ids = Vec::from_iter(hosts.iter().filter(|host| host.node.is_wired()).map(|host| host.id));
    if wired_ids.iter().any(|id| get_rate(&pool.nodes[id]) < FAST_LINK.bits_per_second / 2) {
        candidates.push((Action::UpgradeNetwork, replace_links(pool, &wired_ids, FAST_LINK)));
    }

    if let Some(fastest) = hosts.iter().find(|host| members.contains(&host.id)) {
        let (name, budget_bytes) = (&fastest.node.name, fastest.node.budget_bytes);
        let on_disk_bytes: u64 = current.iter().map(ChainLayout::sum_on_disk_bytes).sum();
        // Whole layers need more than the bytes that are on disk now.
        let paged_bytes = (on_disk_bytes > 0).then(|| on_disk_bytes + on_disk_bytes / 2);
        for added_bytes in [budget_bytes / 2, budget_bytes].into_iter().chain(paged_bytes) {
            let added_bytes = added_bytes.div_ceil(MEMORY_UNIT_BYTES).saturating_mul(MEMORY_UNIT_BYTES);
            let pool = change_node(fastest.id, &|node| node.budget_bytes = budget_bytes.saturating_add(added_bytes));
            candidates.push((Action::AddMemory { added_bytes, node: name.clone() }, pool));
        }
        let mut pool = pool.clone();
        let (shards, slices, traffic) = Default::default();
        pool.nodes.insert(ADDED_NODE_ID, PoolNode { shards, slices, traffic, ..fastest.node.clone() });
        for (&(from, to), &measurement) in &context.pool.hops {
            let replace_id = |id| if id == fastest.id { ADDED_NODE_ID } else { id };
            pool.hops.insert((replace_id(from), replace_id(to)), measurement);
        }
        candidates.push((Action::AddMachine { node: name.clone() }, pool));
    }
    candidates
}

/// `pool` in which the nodes `ids` have the access link `link`, and nothing that was measured on their former ones.
fn replace_links(pool: &Pool, ids: &[NodeId], link: LinkEstimate) -> Pool {
    let mut pool = pool.clone();
    for (_, node) in pool.nodes.iter_mut().filter(|(id, _)| ids.contains(id)) {
        (node.uplink, node.downlink, node.exchange_microseconds) = (Some(link), Some(link), None);
    }
    pool.hops.retain(|(from, to), _| !ids.contains(from) && !ids.contains(to));
    pool
}
