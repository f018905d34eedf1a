//! What a model costs and what a machine delivers, as the planner sees them.

use crate::{LayerDivision, Share, StateCapacity};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Positions in one KV page.
pub const PAGE_TOKENS: u32 = 64;

/// The further pages that a prediction layer has for each session, for the positions of its drafts.
pub const DRAFT_PAGE_COUNT: u32 = 2;

/// A chain has at most this many batches of `ModelProfile::max_batch_rows` rows in flight.
pub const WINDOW_BATCH_COUNT: u32 = 6;

/// The most rows of a batch that runs beside a background layer.
pub const INTERLEAVED_ROWS: usize = 32;

/// The time that prompt rows take from waiting decode rows, as a multiple of those rows' own time. Background chunks
/// get more or less, depending on their prompt.
pub const TYPICAL_PROMPT_TIME_SHARE: f32 = 1.0;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardProfile {
    pub disk_bytes: u64,
    /// Memory that the loaded shard occupies.
    pub resident_bytes: u64,
    /// Weight bytes that every batch reads once.
    pub shared_read_bytes: u64,
    /// Weight bytes of all routed experts together; a batch reads only those that its rows select.
    pub expert_bytes: u64,
    /// Multiplications plus additions in the matrix products of one token. Those on float weights count twice.
    pub matrix_operations: u64,
    /// Multiplications plus additions in attention, for one token and one cached position, apart from `selection`.
    pub attention_operations: u64,
    pub kv_bytes_per_token: u64,
    #[serde(default)]
    pub selection: SelectionProfile,
    /// One session's state of a fixed size, and one snapshot of it.
    #[serde(default)]
    pub state_bytes: u64,
    #[serde(default)]
    pub snapshot_bytes: u64,
    /// By default every share has the whole shard.
    #[serde(default)]
    pub division: LayerDivision,
}

/// Attention that covers only a token's selected positions or its sliding window. Zero for other layers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SelectionProfile {
    pub max_position_count: u32,
    pub operations_per_position: u64,
    /// Part of `kv_bytes_per_token`.
    pub bytes_per_position: u64,
}

impl ShardProfile {
    /// The memory of pages, states and snapshots for `slot_count` sessions of `context_tokens` positions.
    pub fn count_cache_bytes(&self, slot_count: u32, context_tokens: u32) -> u64 {
        let StateCapacity { state_count, snapshot_count } = StateCapacity::from_slot_count(slot_count);
        let page_count = u64::from(slot_count) * u64::from(context_tokens.div_ceil(PAGE_TOKENS));
        page_count * u64::from(PAGE_TOKENS) * self.kv_bytes_per_token
            + u64::from(state_count) * self.state_bytes
            + u64::from(snapshot_count) * self.snapshot_bytes
    }

    /// For one token in a context of `position_count` positions.
    pub fn count_attention_operations(&self, position_count: f64) -> f64 {
        let selected_count = position_count.min(self.selection.max_position_count.into());
        position_count * self.attention_operations as f64
            + selected_count * self.selection.operations_per_position as f64
    }

    /// The cache bytes that one token reads in a context of `position_count` positions.
    pub fn count_attention_bytes(&self, position_count: f64) -> f64 {
        let skipped_count = (position_count - f64::from(self.selection.max_position_count)).max(0.0);
        position_count * self.kv_bytes_per_token as f64 - skipped_count * self.selection.bytes_per_position as f64
            + self.snapshot_bytes as f64
    }

    /// The operations of one token that do not grow with a long context: matrices, and a complete selection.
    pub fn count_fixed_operations(&self) -> u64 {
        self.matrix_operations + u64::from(self.selection.max_position_count) * self.selection.operations_per_position
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelProfile {
    pub name: String,
    pub embedding: ShardProfile,
    pub layers: Vec<ShardProfile>,
    pub head: ShardProfile,
    /// Present if the model has a prediction layer.
    #[serde(default)]
    pub prediction: Option<ShardProfile>,
    pub metadata_bytes: u64,
    /// Zero for a dense model.
    pub expert_count: u32,
    pub active_expert_count: u32,
    /// Bytes that one token occupies between two stages.
    pub activation_bytes_per_token: u64,
    /// The most rows that one forward pass takes.
    pub max_batch_rows: u32,
    /// Working memory of one stage, including the buffers used while it loads.
    pub scratch_bytes: u64,
    /// Further working memory of the stage that holds the head.
    pub head_scratch_bytes: u64,
    /// The tokenizer, which every node has.
    pub tokenizer_bytes: u64,
    /// One grammar worker, which the stage that holds the head needs for constrained sampling.
    pub grammar_worker_bytes: u64,
    pub context_limit: u32,
    #[serde(default)]
    pub is_reranker: bool,
}

impl ModelProfile {
    pub fn get_use(&self) -> crate::ModelUse {
        match self.layers[..] {
            [] if self.is_reranker => crate::ModelUse::Reranking,
            [] => crate::ModelUse::Embedding,
            _ => crate::ModelUse::Generation,
        }
    }

    /// Whether sessions have state, and can therefore continue only from a snapshot.
    pub fn has_state(&self) -> bool {
        self.layers.iter().any(|layer| layer.state_bytes > 0)
    }

    /// The costs of `layer` for a member with `share`.
    pub fn select_layer_share(&self, layer: u32, share: Share) -> ShardProfile {
        self.layers[layer as usize].select_share(layer, share)
    }

    pub fn select_head_share(&self, share: Share) -> ShardProfile {
        self.head.select_share(0, share)
    }

    pub fn has_prediction_pages(&self) -> bool {
        self.prediction.as_ref().is_some_and(|layer| layer.kv_bytes_per_token > 0)
    }

    /// The page store's numbers for the KV that `share` has in `layers`: one for each KV head of each layer with KV.
    pub fn list_page_sections(&self, layers: Range<u32>, share: Share) -> Vec<u32> {
        let has_pages = |&layer: &u32| self.layers[layer as usize].kv_bytes_per_token > 0;
        let ranks = (0..layers.start).filter(has_pages).count() as u32..;
        let list_heads = |(layer, rank): (u32, u32)| {
            let division = &self.layers[layer as usize].division;
            let [_, kv_heads] = division.select_heads(layer, share);
            kv_heads.map(move |head| rank * division.count_kv_heads() + head as u32)
        };
        layers.filter(has_pages).zip(ranks).flat_map(list_heads).collect()
    }

    /// The page store's numbers for the KV of the prediction layer, which follow those of the other layers.
    pub fn locate_prediction_sections(&self) -> Range<u32> {
        let count_heads =
            |layer: &ShardProfile| u32::from(layer.kv_bytes_per_token > 0) * layer.division.count_kv_heads();
        let start = self.layers.iter().map(count_heads).sum();
        start..start + self.prediction.as_ref().map_or(0, count_heads)
    }

    /// The page store's numbers for the snapshots that `share` has in `layers`: one for each layer, after all those of KV.
    pub fn list_snapshot_sections(&self, layers: Range<u32>, share: Share) -> Vec<u32> {
        let has_snapshots = |&layer: &u32| self.layers[layer as usize].snapshot_bytes > 0;
        let first_section = 2 * self.layers.iter().map(|layer| layer.division.count_kv_heads()).sum::<u32>();
        let sections = first_section + (0..layers.start).filter(has_snapshots).count() as u32..;
        let is_held = |&(layer, _): &(u32, u32)| self.select_layer_share(layer, share).snapshot_bytes > 0;
        layers.filter(has_snapshots).zip(sections).filter(is_held).map(|(_, section)| section).collect()
    }

    /// The most decode rows in one batch of a chain with `session_count` sessions.
    pub fn get_max_decode_rows(&self, session_count: u32) -> u32 {
        session_count.min(self.max_batch_rows / 4).max(1)
    }

    /// The rows of a usual prompt chunk. A mixture of experts spreads a chunk's rows over its experts, so it needs longer
    /// chunks than a dense model.
    pub fn get_base_chunk_rows(&self, slot_count: u32) -> u32 {
        /// With this many rows, multiplying a weight takes about as long as reading it.
        const ROWS_PER_WEIGHT: u32 = 8;
        const MIN_CHUNK_ROWS: u32 = 32;
        let preferred_rows = ROWS_PER_WEIGHT * self.expert_count.div_ceil(self.active_expert_count.max(1));
        self.limit_chunk_rows(preferred_rows.max(MIN_CHUNK_ROWS), slot_count)
    }

    /// The most rows of a prompt chunk. Longer chunks read the experts less often.
    pub fn get_max_prompt_rows(&self, slot_count: u32) -> u32 {
        const MAX_EXPERT_CHUNK_FACTOR: u32 = 4;
        let factor = if self.expert_count > 0 { MAX_EXPERT_CHUNK_FACTOR } else { 1 };
        self.limit_chunk_rows(factor * self.get_base_chunk_rows(slot_count), slot_count)
    }

    /// Leaves room for the decode rows beside a chunk.
    fn limit_chunk_rows(&self, row_count: u32, slot_count: u32) -> u32 {
        let reserved_rows = slot_count.min(self.max_batch_rows / 8).max(INTERLEAVED_ROWS as u32);
        row_count.min(self.max_batch_rows.saturating_sub(reserved_rows)).max(1)
    }
}

/// A node's speed with all its compute threads, measured on the real kernels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComputeSpeed {
    /// Single-row matrix products over cold memory.
    pub read_bytes_per_second: u64,
    /// Batched matrix products.
    pub matrix_operations_per_second: u64,
    pub attention_operations_per_second: u64,
    /// Fixed cost of one layer's pass: thread synchronization, norms, routing.
    pub layer_overhead_nanoseconds: u64,
    /// Equal on nodes with the same processor model, thread count, kernels and release. `None` for a nominal speed.
    pub hardware_class: Option<u32>,
    /// Twice the standard error of the rates, judged by the node's repeated measurements. Zero for a nominal speed.
    #[serde(default)]
    pub error_percent: u8,
}

impl ComputeSpeed {
    /// Applies `combine_times` to the times of each quantity, which for a rate are its reciprocals. The class and the
    /// error are those of the last of `speeds`.
    pub fn combine_speeds(speeds: &[Self], combine_times: impl Fn(Vec<f64>) -> f64) -> Self {
        let combine_quantity = |get_time: &dyn Fn(&Self) -> f64| combine_times(speeds.iter().map(get_time).collect());
        let combine_rates = |get_rate: fn(&Self) -> u64| {
            combine_quantity(&|speed| (get_rate(speed) as f64).recip()).recip().round() as u64
        };
        Self {
            read_bytes_per_second: combine_rates(|speed| speed.read_bytes_per_second),
            matrix_operations_per_second: combine_rates(|speed| speed.matrix_operations_per_second),
            attention_operations_per_second: combine_rates(|speed| speed.attention_operations_per_second),
            layer_overhead_nanoseconds: combine_quantity(&|speed| speed.layer_overhead_nanoseconds as f64).round()
                as u64,
            hardware_class: speeds.last().and_then(|speed| speed.hardware_class),
            error_percent: speeds.last().map_or(0, |speed| speed.error_percent),
        }
    }

    /// The largest factor by which the read, matrix or attention rate differs from that of `other`.
    pub fn compute_rate_ratio(&self, other: &Self) -> f64 {
        let pairs = [
            (self.read_bytes_per_second, other.read_bytes_per_second),
            (self.matrix_operations_per_second, other.matrix_operations_per_second),
            (self.attention_operations_per_second, other.attention_operations_per_second),
        ];
        pairs.iter().map(|&(a, b)| a.max(b) as f64 / a.min(b).max(1) as f64).fold(1.0, f64::max)
    }
}

/// One direction of a path, or a node's access link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkEstimate {
    /// A pessimistic quantile.
    pub bits_per_second: u64,
    /// A pessimistic quantile.
    pub round_trip_microseconds: u32,
    /// The mean time by which a round trip exceeds `round_trip_microseconds`, counting shorter ones as zero.
    #[serde(default)]
    pub spread_microseconds: u32,
    pub loss_per_million: u32,
    /// An earlier estimate of the same interfaces was wired, so a lower rate or a longer round trip is congestion.
    #[serde(default)]
    pub was_wired: bool,
}

impl LinkEstimate {
    /// A rate that no lossy path sustains settles it, because pings to a busy machine are slow on any link. Below that
    /// rate, delay stands in for a loss of a percent, which takes many pings to show.
    pub fn is_wired(self) -> bool {
        const WIRED_BITS_PER_SECOND: u64 = 600_000_000;
        const WIRED_ROUND_TRIP_MICROSECONDS: u32 = 1500;
        /// Full queues drop some pings too.
        const MAX_CONGESTION_LOSS_PER_MILLION: u32 = 20_000;
        self.bits_per_second >= WIRED_BITS_PER_SECOND
            || self.was_wired && self.loss_per_million < MAX_CONGESTION_LOSS_PER_MILLION
            || self.round_trip_microseconds <= WIRED_ROUND_TRIP_MICROSECONDS && self.loss_per_million == 0
    }

    /// A loss of a percent takes many pings to show, so a slow path is presumed lossy unless it is wired.
    pub fn may_lose_packets(self) -> bool {
        const LOSSLESS_BITS_PER_SECOND: u64 = 300_000_000;
        self.loss_per_million > 0 || (!self.is_wired() && self.bits_per_second < LOSSLESS_BITS_PER_SECOND)
    }

    /// The path that crosses this link and then `next`.
    pub fn join_in_series(self, next: Self) -> Self {
        Self {
            bits_per_second: self.bits_per_second.min(next.bits_per_second),
            round_trip_microseconds: self.round_trip_microseconds.saturating_add(next.round_trip_microseconds),
            spread_microseconds: self.spread_microseconds.saturating_add(next.spread_microseconds),
            loss_per_million: self.loss_per_million.saturating_add(next.loss_per_million),
            was_wired: self.was_wired && next.was_wired,
        }
    }
}
