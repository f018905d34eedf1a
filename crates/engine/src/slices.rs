//! The terms of a layer's blocks, and those that a share holds.
//!
//! A block ends in a sum of terms: column slices of the attention output matrix, or of a down matrix. Their width
//! depends on the model alone, and shares that partition the whole partition them.

use layerpool_kernels::{GROUP_ROWS, INPUT_BLOCK_COLUMNS};
use layerpool_model::{CacheKind, ModelHeader, TensorInfo};
use layerpool_types::{
    AttentionDivision, ByteSelection, DividedTensors, LayerDivision, ShardKey, Share, VOCABULARY_PART_TOKENS,
};
use std::ops::Range;

const _: () = assert!(VOCABULARY_PART_TOKENS.is_multiple_of(GROUP_ROWS));

/// Narrower terms balance members better. Wider ones need less rounding.
const PREFERRED_TERM_COLUMNS: usize = 128;

/// Terms are narrower or wider than `PREFERRED_TERM_COLUMNS` if a matrix would otherwise have a number outside these.
const MIN_TERM_COUNT: usize = 4;
const MAX_TERM_COUNT: usize = 48;

/// The matrices that end an attention block.
pub(crate) const OUTPUT_MATRICES: [&str; 3] = ["attn_output.weight", "attn_output_b.weight", "ssm_out.weight"];

/// The width of the terms of a matrix of `column_count` columns. It is a multiple of `unit_columns` and of the input
/// blocks that divides `column_count`, or else `column_count`.
fn choose_term_columns(column_count: usize, unit_columns: usize) -> usize {
    let max_columns = PREFERRED_TERM_COLUMNS.min(column_count / MIN_TERM_COUNT).max(column_count / MAX_TERM_COUNT);
    let is_valid = |&width: &usize| width.is_multiple_of(INPUT_BLOCK_COLUMNS) && column_count.is_multiple_of(width);
    let widths = (unit_columns..column_count).step_by(unit_columns).filter(is_valid);
    widths.reduce(|chosen, width| if width <= max_columns { width } else { chosen }).unwrap_or(column_count)
}

/// The terms of `matrix_count` matrices of one shape: those of the routed experts, or just one. The held terms of all
/// of them form one stack, in order.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct BlockSlices {
    pub term_columns: usize,
    /// Of one whole matrix.
    pub term_count: usize,
    pub matrix_count: usize,
    pub is_quantized: bool,
    /// For each matrix, its first held term and that term's index in the stack. A last entry ends the stack.
    starts: Vec<(u32, u32)>,
}

impl BlockSlices {
    /// `select_terms` selects a part of the terms of all matrices, and each matrix gets that fraction of its own. Each
    /// rounds the bounds with another offset, so a share is exact over all matrices even if each has few terms.
    fn new(info: &TensorInfo, term_columns: usize, select_terms: impl Fn(usize) -> Range<usize>) -> Self {
        let (term_count, matrix_count) = (info.shape[0] / term_columns, info.shape.get(2).copied().unwrap_or(1));
        let held_terms = select_terms(term_count * matrix_count);
        // Routers that select by groups of consecutive experts would favor one member if offsets ascended.
        let mut offsets = Vec::from_iter(0..matrix_count);
        offsets.sort_by_key(|offset| offset.reverse_bits());
        let (mut starts, mut stack_index) = (Vec::with_capacity(matrix_count + 1), 0);
        for offset in offsets {
            let [start, end] = [held_terms.start, held_terms.end].map(|bound| ((bound + offset) / matrix_count) as u32);
            starts.push((start, stack_index));
            stack_index += end - start;
        }
        starts.push((0, stack_index));
        Self { term_columns, term_count, matrix_count, is_quantized: info.tensor_type.is_quantized(), starts }
    }

    /// The indexes in the stack of the held terms of a matrix. May be empty.
    pub fn get_stack_range(&self, matrix_index: usize) -> Range<usize> {
        self.starts[matrix_index].1 as usize..self.starts[matrix_index + 1].1 as usize
    }

    /// The held part of `0..term_count`.
    pub fn get_terms(&self, matrix_index: usize) -> Range<usize> {
        let first_term = self.starts[matrix_index].0 as usize;
        first_term..first_term + self.get_stack_range(matrix_index).len()
    }

    /// The size of the stack.
    pub fn count_held_terms(&self) -> usize {
        self.starts.last().map_or(0, |&(_, stack_index)| stack_index as usize)
    }
}

/// The held part of `0..count` heads or vocabulary rows.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct HeldRange {
    pub held: Range<usize>,
    pub count: usize,
}

/// What a share holds of a layer or of the head. A block that the layer does not have has no terms.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct LayerSlices {
    pub share: Share,
    pub attention: BlockSlices,
    /// The whole network of a dense layer, or the shared experts.
    pub dense: BlockSlices,
    pub experts: BlockSlices,
    /// Those of the held attention terms. Attention that cannot be divided has all or none.
    pub query_heads: HeldRange,
    /// Those that `query_heads` read. Every share has latent KV, so that its rows get the indexer's selections.
    pub kv_heads: HeldRange,
    pub attention_division: AttentionDivision,
    /// The rows of the output matrix.
    pub vocabulary: HeldRange,
}

impl LayerSlices {
    /// A prediction layer is whole under any `share`.
    pub fn new(header: &ModelHeader, key: ShardKey, share: Share) -> Self {
        let (config, tensors) = (&header.config, header.get_tensors(key));
        if key == ShardKey::Head && config.text_encoder.is_none() {
            let count = config.vocabulary_size;
            return Self {
                share,
                vocabulary: HeldRange { held: select_vocabulary(share, count), count },
                ..Self::default()
            };
        }
        let Some((layer, output)) = config.get_layer_index(key).zip(find_output_matrix(tensors)) else {
            return Self::default();
        };
        let share = if key == ShardKey::Prediction { Share::WHOLE } else { share };
        let find_tensor = |name: &str| tensors.iter().find(|info| info.name == name);
        let slice_network = |name| {
            find_tensor(name).map(|down| {
                let term_columns = choose_term_columns(down.shape[0], down.tensor_type.get_block_columns());
                BlockSlices::new(down, term_columns, |term_count| share.select_range(term_count))
            })
        };
        let has_joint_norm = find_tensor("attn_q_norm.weight").is_some_and(|norm| norm.shape[0] > config.key_size);
        let attention_division = match config.get_cache_kind(layer as usize) {
            CacheKind::Windowed { .. } | CacheKind::Pooled { .. } | CacheKind::Recurrent => {
                AttentionDivision::Undivided
            }
            _ if has_joint_norm => AttentionDivision::Undivided,
            _ if config.latent_attention.is_some() => AttentionDivision::Latent,
            _ => AttentionDivision::Heads,
        };
        let term_columns = choose_attention_columns(header, layer, output);
        let term_count = output.shape[0] / term_columns;
        let [terms, kv_heads] = attention_division.select_heads(layer, share, term_count, config.kv_head_count);
        let [first_head, end_head] = [terms.start, terms.end].map(|term| term * config.head_count / term_count);
        let attention = BlockSlices::new(output, term_columns, |_| terms.clone());
        Self {
            share,
            attention,
            dense: slice_network("ffn_down.weight")
                .or_else(|| slice_network("ffn_down_shexp.weight"))
                .unwrap_or_default(),
            experts: slice_network("ffn_down_exps.weight").unwrap_or_default(),
            query_heads: HeldRange { held: first_head..end_head, count: config.head_count },
            kv_heads: HeldRange { held: kv_heads, count: config.kv_head_count },
            attention_division,
            vocabulary: HeldRange::default(),
        }
    }

    /// The terms of the tensor `name`, if they are slices of its columns.
    pub fn find_column_slices(&self, name: &str) -> Option<&BlockSlices> {
        if let Axis::Columns(slices) = self.choose_axis(name) { Some(slices) } else { None }
    }

    /// The held bytes of a shard that consists of `tensors`.
    pub fn select_bytes(&self, tensors: &[TensorInfo]) -> ByteSelection {
        let mut selection = ByteSelection::default();
        tensors.iter().for_each(|info| TensorSlices::new(self, info).append_bytes(&mut selection));
        selection
    }

    /// A division whose groups of tensors have no costs yet.
    pub fn create_division(&self) -> LayerDivision {
        let create_group = |part_count: usize| DividedTensors { part_count: part_count as u32, ..Default::default() };
        LayerDivision {
            attention: self.attention_division,
            queries: create_group(self.attention.term_count),
            keys_and_values: create_group(self.kv_heads.count),
            dense: create_group(self.dense.term_count + self.vocabulary.count.div_ceil(VOCABULARY_PART_TOKENS)),
            experts: create_group(self.experts.term_count * self.experts.matrix_count),
            padding_bytes: 0,
        }
    }

    /// The group of `division` that has the tensor `name`. `None` if every share has the whole tensor.
    pub fn find_group<'a>(&self, name: &str, division: &'a mut LayerDivision) -> Option<&'a mut DividedTensors> {
        Some(match self.choose_axis(name) {
            Axis::Replicated => return None,
            Axis::Vocabulary(_) => &mut division.dense,
            Axis::KvHeads(_) => &mut division.keys_and_values,
            Axis::QueryHeads(_) => &mut division.queries,
            _ if name.contains("_exps.") => &mut division.experts,
            _ if name.starts_with("ffn_") => &mut division.dense,
            Axis::Rows(_) | Axis::Columns(_) => &mut division.queries,
        })
    }

    fn choose_axis(&self, name: &str) -> Axis<'_> {
        let stem = name.strip_suffix(".weight").or_else(|| name.strip_suffix(".bias")).unwrap_or(name);
        match stem {
            "output" if self.vocabulary.count > 0 => Axis::Vocabulary(&self.vocabulary),
            _ if self.attention.term_count == 0 => Axis::Replicated,
            _ if OUTPUT_MATRICES.contains(&name) => Axis::Columns(&self.attention),
            _ if name == "ffn_down_exps.bias" => Axis::Replicated,
            "ffn_down" | "ffn_down_shexp" => Axis::Columns(&self.dense),
            "ffn_down_exps" => Axis::Columns(&self.experts),
            "ffn_gate" | "ffn_up" | "ffn_gate_shexp" | "ffn_up_shexp" => Axis::Rows(&self.dense),
            "ffn_gate_exps" | "ffn_up_exps" => Axis::Rows(&self.experts),
            "attn_norm" | "attn_output" => Axis::Replicated,
            _ if !["attn_", "ssm_", "indexer"].iter().any(|prefix| stem.starts_with(prefix)) => Axis::Replicated,
            _ if self.attention_division == AttentionDivision::Undivided => Axis::QueryHeads(&self.query_heads),
            "attn_q" | "attn_q_b" | "attn_k_b" | "attn_v_b" | "attn_sinks" => Axis::QueryHeads(&self.query_heads),
            "attn_k" | "attn_v" => Axis::KvHeads(&self.kv_heads),
            _ => Axis::Replicated,
        }
    }
}

/// The tokens whose logits `share` computes. The range starts with a group of matrix rows.
pub(crate) fn select_vocabulary(share: Share, vocabulary_size: usize) -> Range<usize> {
    let parts = share.select_range(vocabulary_size.div_ceil(VOCABULARY_PART_TOKENS));
    vocabulary_size.min(parts.start * VOCABULARY_PART_TOKENS)..vocabulary_size.min(parts.end * VOCABULARY_PART_TOKENS)
}

fn find_output_matrix(tensors: &[TensorInfo]) -> Option<&TensorInfo> {
    tensors.iter().find(|info| OUTPUT_MATRICES.contains(&info.name.as_str()))
}

/// A term has whole heads, and whole blocks of every layer's tensor type, so that a share has the same heads in all layers.
fn choose_attention_columns(header: &ModelHeader, layer: u32, output: &TensorInfo) -> usize {
    let config = &header.config;
    let head_columns = match (config.get_delta_net(layer as usize), &config.compressed_attention) {
        (Some(delta_net), _) => delta_net.value_size,
        (_, Some(attention)) => attention.output_rank,
        _ => config.value_size,
    };
    let outputs = header.shards.iter().filter(|(key, _)| matches!(key, ShardKey::Layer(_)));
    let outputs = outputs.filter_map(|(_, tensors)| find_output_matrix(tensors)).chain([output]);
    let block_columns = outputs.fold(1, |columns, info| columns.max(info.tensor_type.get_block_columns()));
    let head_count = (1..block_columns).find(|count| (count * head_columns).is_multiple_of(block_columns));
    choose_term_columns(output.shape[0], head_count.unwrap_or(block_columns) * head_columns)
}

/// The direction in which shares divide a tensor.
#[derive(Clone, Copy)]
enum Axis<'a> {
    Replicated,
    /// The outermost dimension.
    QueryHeads(&'a HeldRange),
    KvHeads(&'a HeldRange),
    Vocabulary(&'a HeldRange),
    /// The hidden units of gate and up matrices, and of their biases.
    Rows(&'a BlockSlices),
    Columns(&'a BlockSlices),
}

/// The held part of one tensor.
pub(crate) struct TensorSlices<'a> {
    info: &'a TensorInfo,
    axis: Axis<'a>,
}

impl<'a> TensorSlices<'a> {
    pub fn new(slices: &'a LayerSlices, info: &'a TensorInfo) -> Self {
        Self { info, axis: slices.choose_axis(&info.name) }
    }

    /// The part as a tensor, in which terms are a stack of matrices. `None` if nothing is held.
    pub fn describe_part(&self) -> Option<TensorInfo> {
        let mut part = self.info.clone();
        let (held_count, total_count) = match self.axis {
            Axis::Replicated => (1, 1),
            Axis::QueryHeads(heads) | Axis::KvHeads(heads) | Axis::Vocabulary(heads) => (heads.held.len(), heads.count),
            Axis::Rows(slices) | Axis::Columns(slices) => {
                (slices.count_held_terms(), slices.term_count * slices.matrix_count)
            }
        };
        match self.axis {
            Axis::Replicated | Axis::QueryHeads(_) | Axis::KvHeads(_) | Axis::Vocabulary(_) => {
                part.shape.last_mut().into_iter().for_each(|length| *length = *length * held_count / total_count);
            }
            Axis::Rows(slices) if part.name.ends_with(".bias") => part.shape = vec![slices.term_columns, held_count],
            Axis::Rows(slices) => part.shape = vec![part.shape[0], slices.term_columns, held_count],
            Axis::Columns(slices) => part.shape = vec![slices.term_columns, part.shape[1], held_count],
        }
        part.byte_count = part.byte_count * held_count as u64 / total_count as u64;
        (held_count > 0).then_some(part)
    }

    fn append_bytes(&self, selection: &mut ByteSelection) {
        let mut append_rows = |row_count: usize, byte_count: u64, held: Range<usize>, count: usize| {
            let row_bytes = byte_count / row_count as u64;
            let [start, end] = [held.start, held.end].map(|index| index as u64 * row_bytes / count as u64);
            selection.append_rows(row_count as u64, row_bytes, start..end);
        };
        let (slices, row_count) = match self.axis {
            Axis::Replicated => return append_rows(1, self.info.byte_count, 0..1, 1),
            Axis::QueryHeads(heads) | Axis::KvHeads(heads) | Axis::Vocabulary(heads) => {
                return append_rows(1, self.info.byte_count, heads.held.clone(), heads.count);
            }
            Axis::Rows(slices) => (slices, 1),
            Axis::Columns(slices) => (slices, self.info.shape[1]),
        };
        let matrix_bytes = self.info.byte_count / slices.matrix_count as u64;
        for index in 0..slices.matrix_count {
            append_rows(row_count, matrix_bytes, slices.get_terms(index), slices.term_count);
        }
    }
}
