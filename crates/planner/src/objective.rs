//! The value of a plan: the tokens that it is expected to deliver over a horizon, counting transfers, reloads, the cache
//! and the chance that a node leaves. `journal/expected-tokens.md` compares the alternatives.

use crate::{
    ChainLayout,
    context::{Context, count_slots},
};
use layerpool_types::{NodeId, ShardKey, Stage};

/// Half a working day.
const PLAN_HORIZON_SECONDS: f64 = 4.0 * 3600.0;
/// A repair only has to end the outage, since a better plan can load while it serves.
const REPAIR_HORIZON_SECONDS: f64 = 120.0;
/// The priors of a node's departures in `PLAN_HORIZON_SECONDS`: a reboot in two weeks, and a laptop's two absences a day.
const WIRED_DEPARTURE_COUNT: f64 = 0.05;
const WIRELESS_DEPARTURE_COUNT: f64 = 1.0;
/// The gap of running answers after a departure, apart from the reload of their standby chain.
const TAKEOVER_SECONDS: f64 = 8.0;
/// Reading and verifying shards on a SATA disk.
const LOAD_BYTES_PER_SECOND: f64 = 500e6;
/// The prior for the share of the busy time in which one session runs alone. Otherwise all slots are in use.
pub(crate) const LONE_TIME_FRACTION: f64 = 1.0 / 3.0;
/// How much a plan with fewer slots than sessions loses beyond its lower throughput: requests queue even when the
/// chain has time for them, and the prefix cache is smaller.
const MISSING_SLOT_FACTOR: f64 = 0.85;
/// A lost node is awaited for this fraction of its replacement's transfer, which can be cancelled if it returns later.
const TRANSFER_WAIT_FRACTION: f64 = 0.1;

#[derive(Clone, Copy)]
pub(crate) struct Horizon {
    /// The mean time until the plan is replaced.
    pub seconds: f64,
    /// The tokens per second of the chains that serve during the transfers.
    pub interim_rate: f64,
}

impl Horizon {
    pub const PLAN: Self = Self { seconds: PLAN_HORIZON_SECONDS, interim_rate: 0.0 };
    pub const REPAIR: Self = Self { seconds: REPAIR_HORIZON_SECONDS, interim_rate: 0.0 };
}

/// How long to await a lost node before a change that transfers for `transfer_seconds`.
pub fn compute_wait_seconds(transfer_seconds: f64) -> f64 {
    TRANSFER_WAIT_FRACTION * transfer_seconds
}

impl Context<'_> {
    /// The horizon and the delays are taken as exponentially distributed, so plans that load for longer still compare.
    pub fn estimate_tokens(&self, layouts: &[ChainLayout], session_count: u32, horizon: Horizon) -> f64 {
        let transfer_seconds = self.estimate_transfer_seconds(layouts);
        let delay_seconds = transfer_seconds + self.estimate_reload_seconds(layouts);
        let token_rate = self.estimate_token_rate(layouts, session_count);
        (token_rate * horizon.seconds + horizon.interim_rate * transfer_seconds)
            / (1.0 + delay_seconds / horizon.seconds)
    }

    /// The mean tokens per second of `layouts` once they are loaded.
    pub fn estimate_token_rate(&self, layouts: &[ChainLayout], session_count: u32) -> f64 {
        let estimate_chain_rate = |ChainLayout { slot_count, stages }: &ChainLayout| {
            let full_rate = self.predict_throughput(*slot_count, stages);
            if full_rate == 0.0 {
                return 0.0;
            }
            let lone_rate = self.predict_throughput(1, stages) / layouts.len() as f64;
            let estimate_outage_seconds = |stage: &Stage| {
                let reload_seconds = stage.memory.weight_bytes as f64 / LOAD_BYTES_PER_SECOND;
                self.estimate_departure_count(stage.node) * (TAKEOVER_SECONDS + reload_seconds)
            };
            let outage_fraction = stages.iter().map(estimate_outage_seconds).sum::<f64>() / PLAN_HORIZON_SECONDS;
            (full_rate + LONE_TIME_FRACTION * (lone_rate - full_rate)) / (1.0 + outage_fraction)
        };
        let slot_fraction = f64::from(count_slots(layouts)) / f64::from(session_count);
        let factor = if slot_fraction < 1.0 { MISSING_SLOT_FACTOR * slot_fraction.sqrt() } else { 1.0 };
        layouts.iter().map(estimate_chain_rate).sum::<f64>() * factor
    }

    /// The time in which the slowest stage loads the layers that no current chain assigns to it. A node without a
    /// layer's shard has none of its cached pages either, and fetches those of every slot.
    pub fn estimate_reload_seconds(&self, layouts: &[ChainLayout]) -> f64 {
        let estimate_stage_seconds = |(stage, slot_count): (&Stage, u32)| {
            let node = &self.pool.nodes[&stage.node];
            let estimate_layer_seconds = |layer: u32| {
                let (profile, has_shard) = (&self.workload.profile, node.shards.contains(&ShardKey::Layer(layer)));
                let part = profile.select_layer_share(layer, stage.share);
                // A member verifies all of a whole shard to load its share from it.
                let read_bytes = if has_shard { profile.layers[layer as usize].disk_bytes } else { part.disk_bytes };
                let fetched_slot_count = if has_shard { 0 } else { slot_count };
                let slot_bits = 8.0 * self.traffic.mean_context_tokens * part.kv_bytes_per_token as f64;
                read_bytes as f64 / LOAD_BYTES_PER_SECOND
                    + f64::from(fetched_slot_count) * slot_bits / node.get_downlink().bits_per_second.max(1) as f64
            };
            let new_layers = stage
                .get_layers()
                .filter(|&layer| !self.is_share_assigned(stage.node, ShardKey::Layer(layer), stage.share));
            new_layers.map(estimate_layer_seconds).sum()
        };
        let stages = layouts.iter().flat_map(|layout| layout.stages.iter().map(|stage| (stage, layout.slot_count)));
        stages.map(estimate_stage_seconds).fold(0.0, f64::max)
    }

    pub fn is_expected_to_leave(&self, id: NodeId) -> bool {
        self.estimate_departure_count(id) >= 1.0
    }

    /// The square of the penalty is 1 after one failure, and about the true 48 for a failure every five minutes.
    fn estimate_departure_count(&self, id: NodeId) -> f64 {
        let is_wired = self.pool.nodes.get(&id).is_some_and(|node| node.get_downlink().is_wired());
        self.get_node_penalty(id).powi(2) + if is_wired { WIRED_DEPARTURE_COUNT } else { WIRELESS_DEPARTURE_COUNT }
    }
}
