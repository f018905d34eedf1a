//! Normalization and activation functions on rows of any length.

use crate::Isa;

/// `e^x` without the platform's math library.
pub fn compute_exp(x: f32) -> f32 {
    todo!()
}

/// `output = input / sqrt(mean(input^2) + epsilon) * weights`.
pub fn apply_rms_norm(isa: Isa, input: &[f32], weights: &[f32], epsilon: f32, output: &mut [f32]) {
    todo!()
}

/// `gate = silu(gate) * up`.
pub fn apply_silu_gate(isa: Isa, gate: &mut [f32], up: &[f32]) {
    todo!()
}

/// Replaces `values` with their softmax.
pub fn apply_softmax(isa: Isa, values: &mut [f32]) {
    todo!()
}

/// `sums = fma(values, scale, sums)`.
pub fn add_scaled(isa: Isa, sums: &mut [f32], values: &[f32], scale: f32) {
    todo!()
}
