//! Exact arithmetic: a scalar definition and SIMD versions that equal it bit for bit.
//!
//! Every function is single-threaded and allocates nothing; the caller splits the work. No result depends on the
//! instruction set, on the other rows of a batch, or on how the work is split. A slice of the wrong length is a
//! programming error and panics.

// Kernels index several register arrays with one constant loop counter.
#![allow(clippy::needless_range_loop)]

#[cfg(target_endian = "big")]
compile_error!("the packed layouts and GGUF files are little-endian");

mod attention;
mod block_format;
mod codebook_format;
mod delta_rule;
mod elementwise;
mod gumbel;
mod input;
mod isa;
mod math;
mod matrix;
mod output;
mod prefetch;
mod rope;
pub mod samples;
mod self_test;
mod simd;
mod tensor_type;
mod tiling;

pub use attention::{
    AttentionQueries, CHUNK_POSITIONS, KvMemory, KvPages, KvShape, MAX_INDEX_HEADS, MAX_INDEX_ROWS,
    MAX_POOLED_INDEX_WIDTH, PAGE_POSITIONS, accumulate_attention_chunks, compute_attention, compute_attention_chunks,
    compute_index_scores, merge_attention_chunks, store_position, store_record,
};
pub use delta_rule::{
    CONVOLUTION_LENGTH, DELTA_TILE_COLUMNS, DeltaRow, MAX_DELTA_HEAD_SIZE, apply_delta_rule, compute_delta_outputs,
    convolve_channels,
};
pub use elementwise::{
    PoolInput, add_scaled, add_scaled_integers, apply_clamped_gate, apply_gelu, apply_layer_norm, apply_rms_norm,
    apply_sigmoid_gate, apply_silu_gate, apply_softmax, apply_tanh_gelu, compute_bounded_decays, compute_dot_product,
    compute_exp, compute_mean_magnitude, compute_rms_factor, compute_sigmoid, compute_softplus, find_maximum,
    normalize_heads, pool_rows, sum_scaled,
};
pub use gumbel::GumbelNoise;
pub use input::{INPUT_BLOCK_COLUMNS, InputBlock, MatrixInput, choose_block_stride, quantize_input};
pub use isa::{Isa, IsaError};
pub use matrix::{
    GROUP_ROWS, MatrixShape, SumLocks, SumRows, TERM_LIMIT, TermOutput, TermTarget, add_matrix_terms, add_rounded_term,
    multiply_matrix,
};
pub use output::OutputRows;
pub use prefetch::{CACHE_LINE_BYTES, CacheLevel, prefetch_lines};
pub use rope::{RopeStyle, apply_rope, fill_rope_table};
pub use self_test::{SelfTestError, compute_numerics_fingerprint, run_self_test};
pub use tensor_type::TensorType;

/// Incremented whenever any result bit changes. All nodes of a cluster must have the same value.
pub const NUMERICS_VERSION: u32 = 6;

/// A tensor or head shape that the kernels do not support.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ShapeError {
    #[error("column_count {column_count} is not a positive multiple of the {tensor_type} block size")]
    ColumnCount { tensor_type: TensorType, column_count: usize },
    #[error("a matrix of {row_count} x {column_count} is empty or exceeds the address space")]
    MatrixSize { row_count: usize, column_count: usize },
    #[error("attention head width {width} is not a multiple of 16 in 16..=1024")]
    HeadWidth { width: usize },
    #[error("pooled key width {width} is not a multiple of 32 in 32..=1024")]
    PooledWidth { width: usize },
}
