//! Rotary position embedding.

use crate::Isa;

/// Which two elements of a head form pair `i`, of `n` pairs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RopeStyle {
    /// `2i` and `2i + 1` (llama in GGUF).
    Interleaved,
    /// `i` and `i + n` (GPT-NeoX, Qwen, and llama in safetensors).
    Halves,
}

/// Fills `table` with `magnitude * cos(position * frequency)` for each of `frequencies`, followed by the sines.
pub fn fill_rope_table(isa: Isa, position: u32, frequencies: &[f32], magnitude: f32, table: &mut [f32]) {
    todo!()
}

/// Rotates the first `table.len()` elements of every `head_width` elements of `heads`.
pub fn apply_rope(isa: Isa, style: RopeStyle, table: &[f32], head_width: usize, heads: &mut [f32]) {
    todo!()
}
