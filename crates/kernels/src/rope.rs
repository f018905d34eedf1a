//! Rotary position embedding.

use std::f64::consts::{FRAC_2_PI, FRAC_PI_2};

use crate::Isa;
use crate::simd::{MAX_LANES, dispatch};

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
    assert_eq!(table.len(), 2 * frequencies.len(), "table must have two elements for each of frequencies");
    let (cosines, sines) = table.split_at_mut(frequencies.len());
    dispatch!(isa, |_simd| {
        for index in 0..frequencies.len() {
            // The product is exact in `f64` for positions below 2^29.
            let (cosine, sine) = compute_cosine_and_sine(f64::from(position) * f64::from(frequencies[index]));
            cosines[index] = cosine as f32 * magnitude;
            sines[index] = sine as f32 * magnitude;
        }
    })
}

/// Rotates the first `table.len()` elements of every `head_width` elements of `heads`.
pub fn apply_rope(isa: Isa, style: RopeStyle, table: &[f32], head_width: usize, heads: &mut [f32]) {
    assert!(table.len() <= head_width, "table length {} exceeds head_width {head_width}", table.len());
    assert!(heads.len().is_multiple_of(head_width), "heads length {} is not a multiple of {head_width}", heads.len());
    let pair_count = table.len() / 2;
    let (cosines, sines) = (&table[..pair_count], &table[pair_count..][..pair_count]);
    dispatch!(isa, |_simd| {
        // The compiler vectorizes a constant count well, and a short loop of unknown length poorly.
        let whole_count = pair_count - pair_count % MAX_LANES;
        for first in (0..whole_count).step_by(MAX_LANES) {
            rotate_pairs::<MAX_LANES>(style, (cosines, sines), first, head_width, heads);
        }
        for first in whole_count..pair_count {
            rotate_pairs::<1>(style, (cosines, sines), first, head_width, heads);
        }
    })
}

/// Rotates `COUNT` pairs from pair `first` in every head.
#[inline(always)]
fn rotate_pairs<const COUNT: usize>(
    style: RopeStyle,
    table: (&[f32], &[f32]),
    first: usize,
    head_width: usize,
    heads: &mut [f32],
) {
    let cosines: [f32; COUNT] = *table.0[first..].first_chunk().expect("the pairs are in the table");
    let sines: [f32; COUNT] = *table.1[first..].first_chunk().expect("the pairs are in the table");
    for head in heads.chunks_exact_mut(head_width) {
        match style {
            RopeStyle::Interleaved => {
                let pairs = &mut head.as_chunks_mut::<2>().0[first..][..COUNT];
                for index in 0..COUNT {
                    pairs[index] = rotate_pair(pairs[index], cosines[index], sines[index]);
                }
            }
            RopeStyle::Halves => {
                let (low, high) = head[first..].split_at_mut(table.0.len());
                let (low, high) = (&mut low[..COUNT], &mut high[..COUNT]);
                let (mut xs, mut ys) = ([0.0; COUNT], [0.0; COUNT]);
                for index in 0..COUNT {
                    [xs[index], ys[index]] = rotate_pair([low[index], high[index]], cosines[index], sines[index]);
                }
                low.copy_from_slice(&xs);
                high.copy_from_slice(&ys);
            }
        }
    }
}

#[inline(always)]
fn rotate_pair([x, y]: [f32; 2], cosine: f32, sine: f32) -> [f32; 2] {
    [x * cosine - y * sine, x * sine + y * cosine]
}

/// Reduces `angle` to the nearest quarter turn and evaluates Taylor series, with an error below 1e-8 for angles up
/// to 10^7. It has no branch, so the compiler vectorizes its caller.
#[inline(always)]
fn compute_cosine_and_sine(angle: f64) -> (f64, f64) {
    const ROUNDING_BIAS: f64 = (3u64 << 51) as f64;
    let biased_quadrant = angle * FRAC_2_PI + ROUNDING_BIAS;
    let remainder = angle - (biased_quadrant - ROUNDING_BIAS) * FRAC_PI_2;
    let square = remainder * remainder;
    let (mut cosine, mut sine) = (1.0, 1.0);
    for degree in [10.0, 8.0, 6.0, 4.0, 2.0] {
        cosine = 1.0 - cosine * (square * (1.0 / (degree * (degree - 1.0))));
        sine = 1.0 - sine * (square * (1.0 / (degree * (degree + 1.0))));
    }
    sine *= remainder;
    let quadrant = biased_quadrant.to_bits();
    let (cosine, sine) = if quadrant & 1 == 0 { (cosine, sine) } else { (-sine, cosine) };
    if quadrant & 2 == 0 { (cosine, sine) } else { (-cosine, -sine) }
}
