//! How the costs of a layer depend on a member's share.

use crate::{SelectionProfile, ShardProfile, Share};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Shares divide the head in parts of this many tokens.
pub const VOCABULARY_PART_TOKENS: usize = 32;

/// One pass over the output matrix serves this many rows, which bounds the memory for logits.
pub const MAX_LOGIT_ROWS: usize = 12;

/// The tensors that shares divide in the same way, with their costs in the whole layer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DividedTensors {
    /// Of equal parts: terms, or KV heads. Zero if the layer lacks these tensors.
    pub part_count: u32,
    pub disk_bytes: u64,
    /// Without padding.
    pub resident_bytes: u64,
    pub read_bytes: u64,
    pub matrix_operations: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum AttentionDivision {
    /// A share has some query heads, and the KV heads that they read.
    #[default]
    Heads,
    /// A share has some query heads, and every share has the one KV head.
    Latent,
    /// One share has the whole block.
    Undivided,
}

impl AttentionDivision {
    /// The part of `0..term_count` attention terms that `share` has in `layer`, and the part of `0..kv_head_count`.
    pub fn select_heads(self, layer: u32, share: Share, term_count: usize, kv_head_count: usize) -> [Range<usize>; 2] {
        let terms = match self {
            Self::Undivided => 0..if share.has_undivided_block(layer) { term_count } else { 0 },
            Self::Heads | Self::Latent => share.select_range(term_count),
        };
        let kv_heads = match self {
            Self::Latent => 0..kv_head_count,
            _ if terms.is_empty() => 0..0,
            _ => terms.start * kv_head_count / term_count..(terms.end * kv_head_count).div_ceil(term_count),
        };
        [terms, kv_heads]
    }
}

/// Every share has the tensors that are in none of these groups.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayerDivision {
    pub attention: AttentionDivision,
    pub queries: DividedTensors,
    pub keys_and_values: DividedTensors,
    /// The whole network of a dense layer, or the shared experts. In the head, the output matrix.
    pub dense: DividedTensors,
    pub experts: DividedTensors,
    /// An upper bound on what the tensors of a share occupy beyond their fraction of the whole, in memory or on disk.
    pub padding_bytes: u64,
}

impl LayerDivision {
    pub fn count_kv_heads(&self) -> u32 {
        self.keys_and_values.part_count.max(1)
    }

    /// The attention terms and the KV heads of `share` in `layer`.
    pub fn select_heads(&self, layer: u32, share: Share) -> [Range<usize>; 2] {
        let term_count = self.queries.part_count as usize;
        match term_count {
            0 => [0..0, 0..self.count_kv_heads() as usize],
            _ => self.attention.select_heads(layer, share, term_count, self.count_kv_heads() as usize),
        }
    }
}

impl ShardProfile {
    /// The costs of `share` of this shard, which is the head or the model's `layer`. The result cannot be divided again.
    pub(crate) fn select_share(&self, layer: u32, share: Share) -> Self {
        let (division, mut part) = (&self.division, Self { division: LayerDivision::default(), ..self.clone() });
        if share.is_whole() {
            return part;
        }
        let [terms, kv_heads] = division.select_heads(layer, share).map(|held| held.len());
        let count_terms = |tensors: DividedTensors| share.select_range(tensors.part_count as usize).len();
        // The part of `cost` that other shares have.
        let count_excluded = |cost: u64, tensors: DividedTensors, held_count: usize| {
            let total_count = u64::from(tensors.part_count);
            (cost * total_count.saturating_sub(held_count as u64)).checked_div(total_count).unwrap_or(0)
        };
        let groups = [
            (division.queries, terms, false),
            (division.keys_and_values, kv_heads, false),
            (division.dense, count_terms(division.dense), false),
            (division.experts, count_terms(division.experts), true),
        ];
        part.resident_bytes += division.padding_bytes;
        part.disk_bytes += division.padding_bytes;
        for (tensors, held_count, is_routed) in groups {
            let read_bytes = if is_routed { &mut part.expert_bytes } else { &mut part.shared_read_bytes };
            *read_bytes -= count_excluded(tensors.read_bytes, tensors, held_count);
            part.disk_bytes -= count_excluded(tensors.disk_bytes, tensors, held_count);
            part.resident_bytes -= count_excluded(tensors.resident_bytes, tensors, held_count);
            part.matrix_operations -= count_excluded(tensors.matrix_operations, tensors, held_count);
        }
        for cost in [&mut part.kv_bytes_per_token, &mut part.state_bytes, &mut part.snapshot_bytes] {
            *cost -= count_excluded(*cost, division.keys_and_values, kv_heads);
        }
        let scale_operations = |operations| operations - count_excluded(operations, division.queries, terms);
        part.selection.operations_per_position = scale_operations(part.selection.operations_per_position);
        // Beside a selection, these are the operations of the indexer, which every share with KV has.
        if part.selection.max_position_count == 0 || kv_heads == 0 {
            part.attention_operations = scale_operations(part.attention_operations);
        }
        if kv_heads == 0 {
            part.selection = SelectionProfile::default();
        }
        part
    }
}
