//! Attention in `f64`, with the 8-bit operands that `docs/numerics.md` specifies for distant chunks. It shares no code
//! with the kernel, and treats 16-bit operands as exact.

use std::f64::consts::{LN_2, SQRT_2};
use std::ops::Range;

use layerpool_kernels::{CHUNK_POSITIONS, PAGE_POSITIONS};

/// The largest relative error of `estimate_exponential`.
const MAX_EXPONENTIAL_ERROR: f64 = 0.011;

/// A vector that was rounded to multiples of `step` in some orthonormal basis.
#[derive(Clone)]
struct RoundedVector {
    values: Vec<f64>,
    step: f64,
}

/// One position's contribution to the results of a query.
#[derive(Default)]
struct Term<'a> {
    weight: f64,
    rounded_weight: f64,
    value: &'a [f64],
    score_variance: f64,
    value_variance: f64,
    weight_variance: f64,
}

/// One result of one query.
pub struct RoundedResult {
    pub value: f64,
    /// The variance of `value` around the exact result, if rounding errors are independent and uniform within a step.
    pub variance: f64,
}

pub struct RoundedCache {
    keys: Vec<Vec<f64>>,
    values: Vec<Vec<f64>>,
    rounded_keys: Vec<RoundedVector>,
    rounded_values: Vec<RoundedVector>,
    /// The number of a key's elements that have 8 bits.
    coarse_width: usize,
}

fn convert_to_doubles(values: &[f32]) -> Vec<f64> {
    values.iter().copied().map(f64::from).collect()
}

fn sum_products(first: &[f64], second: &[f64]) -> f64 {
    first.iter().zip(second).map(|(first, second)| first * second).sum()
}

fn find_largest(values: impl IntoIterator<Item = f64>) -> f64 {
    values.into_iter().fold(0.0, |largest, value| largest.max(value.abs()))
}

fn round_up_to_bf16(value: f64) -> f64 {
    let unit = libm::exp2(libm::log2(value).floor() - 7.0);
    (value / unit).ceil() * unit
}

fn get_block_size(width: usize) -> usize {
    1 << width.trailing_zeros()
}

fn apply_hadamard(values: &[f64]) -> Vec<f64> {
    let get_sign = |row: usize, column: usize| if (row & column).count_ones().is_multiple_of(2) { 1.0 } else { -1.0 };
    let get_element = |block: &[f64], row| block.iter().zip(0..).map(|(x, column)| x * get_sign(row, column)).sum();
    let blocks = values.chunks(get_block_size(values.len()));
    blocks.flat_map(|block| (0..block.len()).map(move |row| get_element(block, row))).collect()
}

/// The largest Euclidean norm of the even or the odd pairs of elements, within each `span` elements.
fn measure_half_norm(values: &[f64], span: usize) -> f64 {
    let measure_half = |span: &[f64], half| span.chunks(2).skip(half).step_by(2).map(|x| sum_products(x, x)).sum();
    find_largest(values.chunks(span).flat_map(|span| [0, 1].map(|half| measure_half(span, half)))).sqrt()
}

/// Rounds the first `width` elements, and keeps the others.
fn round_in_hadamard_basis(
    values: &[f64],
    width: usize,
    choose_step: fn(&[f64]) -> f64,
    round_code: fn(f64) -> f64,
) -> RoundedVector {
    let (mixed, gain) = (apply_hadamard(&values[..width]), get_block_size(width) as f64);
    let step = choose_step(&mixed);
    let mut rounded = apply_hadamard(&Vec::from_iter(mixed.iter().map(|value| round_code(value / step) * step / gain)));
    rounded.extend(&values[width..]);
    RoundedVector { values: rounded, step: step / gain.sqrt() }
}

fn choose_key_step(mixed: &[f64]) -> f64 {
    let half_rms = measure_half_norm(mixed, mixed.len()) / (mixed.len() as f64 / 2.0).sqrt();
    let bounds = [find_largest(mixed.to_vec()) / 127.0, half_rms / 52.0, measure_half_norm(mixed, 16) / 193.0];
    round_up_to_bf16(find_largest(bounds))
}

fn choose_query_step(mixed: &[f64]) -> f64 {
    find_largest([
        round_up_to_bf16(find_largest(mixed.to_vec()) / 127.0),
        find_largest(mixed.chunks(2).map(|pair| pair[0] + pair[1])) / 127.0,
        measure_half_norm(mixed, 16) / (32767.0 / 194.5 - 1.5),
    ])
}

/// A stored element has 16 bits, which are rounded again to 8.
fn round_stored_code(code: f64) -> f64 {
    ((code * 256.0).round() / 256.0 + 0.5).floor()
}

/// The sum of two linear interpolations of a power of two, half a unit apart.
fn estimate_exponential(exponent: f64) -> f64 {
    let interpolate = |x: f64| libm::exp2(x.floor()) * (1.0 + x - x.floor());
    let x = exponent / LN_2 - 1.5575;
    let estimate = SQRT_2 * interpolate(x) + interpolate(x + 0.5);
    assert!((estimate / libm::exp(exponent) - 1.0).abs() < MAX_EXPONENTIAL_ERROR);
    estimate
}

impl RoundedCache {
    /// With `is_latent`, each value is the start of its key, and the rest of the key has 16 bits.
    pub fn new(keys: &[Vec<f32>], values: &[Vec<f32>], is_latent: bool) -> RoundedCache {
        let [keys, values] = [keys, values].map(|rows| Vec::from_iter(rows.iter().map(|row| convert_to_doubles(row))));
        let coarse_width = if is_latent { values[0].len() } else { keys[0].len() };
        let round_key = |key: &Vec<f64>| round_in_hadamard_basis(key, coarse_width, choose_key_step, round_stored_code);
        let round_value = |value: &Vec<f64>| {
            let step = round_up_to_bf16(find_largest(value.clone()) / 127.0);
            RoundedVector { values: value.iter().map(|x| round_stored_code(x / step) * step).collect(), step }
        };
        let rounded_keys = Vec::from_iter(keys.iter().map(round_key));
        let rounded_values = if is_latent { rounded_keys.clone() } else { values.iter().map(round_value).collect() };
        RoundedCache { keys, values, rounded_keys, rounded_values, coarse_width }
    }

    /// Returns each score of `chunk` and its variance.
    fn compute_distant_scores(&self, query: &[f64], scale: f64, chunk: Range<usize>) -> Vec<(f64, f64)> {
        let (rounded, width) =
            (round_in_hadamard_basis(query, self.coarse_width, choose_query_step, f64::round), self.coarse_width);
        let key_step = find_largest(self.rounded_keys[chunk.clone()].iter().map(|key| key.step));
        // 0.007 is the step at which a score's standard error reaches 0.08.
        let is_coarse = rounded.step * key_step * scale / LN_2 * (query.len() as f64).sqrt() <= 0.007;
        let compute_score = |position: usize| {
            let key = &self.rounded_keys[position];
            if !is_coarse {
                return (sum_products(query, &self.keys[position]) * scale, 0.0);
            }
            let compute_variance = |step: f64, other: &[f64]| step * step / 12.0 * sum_products(&other[..width], other);
            let variance = compute_variance(key.step, query) + compute_variance(rounded.step, &key.values);
            (sum_products(&rounded.values, &key.values) * scale, variance * scale * scale)
        };
        chunk.map(compute_score).collect()
    }

    /// The attention of `query` over the first `position_count` positions.
    pub fn compute_results(&self, query: &[f32], scale: f64, position_count: usize) -> Vec<RoundedResult> {
        let (query, mut terms) = (convert_to_doubles(query), Vec::new());
        for start in (0..position_count).step_by(CHUNK_POSITIONS) {
            let chunk = start..position_count.min(start + CHUNK_POSITIONS);
            if start > 0 && chunk.end < position_count {
                terms.extend(self.list_distant_terms(&query, scale, chunk));
                continue;
            }
            terms.extend(chunk.map(|position| {
                let weight = libm::exp(sum_products(&query, &self.keys[position]) * scale);
                Term { weight, rounded_weight: weight, value: &self.values[position], ..Term::default() }
            }));
        }
        let weight_sum: f64 = terms.iter().map(|term| term.weight).sum();
        let compute_result = |column: usize| {
            let value = terms.iter().map(|term| term.rounded_weight * term.value[column]).sum::<f64>() / weight_sum;
            let compute_variance = |term: &Term| {
                let (element, deviation) = (term.value[column], term.value[column] - value);
                term.weight * term.weight * (term.score_variance * deviation * deviation + term.value_variance)
                    + term.weight_variance * element * element
            };
            RoundedResult { value, variance: terms.iter().map(compute_variance).sum::<f64>() / weight_sum / weight_sum }
        };
        (0..self.values[0].len()).map(compute_result).collect()
    }

    fn list_distant_terms(&self, query: &[f64], scale: f64, chunk: Range<usize>) -> Vec<Term<'_>> {
        let (scores, values) = (self.compute_distant_scores(query, scale, chunk.clone()), &self.rounded_values[chunk]);
        let maximum = scores.iter().map(|score| score.0).fold(f64::MIN, f64::max);
        let weights =
            Vec::from_iter(scores.iter().map(|score| estimate_exponential(score.0 - maximum) * libm::exp(maximum)));
        // The codes are those of each weight times its value's step. Eight of a page sum to at most 254.
        let mut group_sums = [[0.0; 8]; CHUNK_POSITIONS / PAGE_POSITIONS];
        for (position, (weight, value)) in weights.iter().zip(values).enumerate() {
            group_sums[position / PAGE_POSITIONS][position % 16 / 2] += weight * value.step;
        }
        let code_step = find_largest(group_sums.into_iter().flatten()) / 254.0;
        let create_term = |position: usize| {
            let (weight, value) = (weights[position], &values[position]);
            let step = code_step / value.step;
            Term {
                weight,
                rounded_weight: (weight / step).round() * step,
                value: &value.values,
                score_variance: scores[position].1 + MAX_EXPONENTIAL_ERROR * MAX_EXPONENTIAL_ERROR / 3.0,
                value_variance: value.step * value.step / 12.0,
                weight_variance: if weight < step / 2.0 { weight * weight } else { step * step / 12.0 },
            }
        };
        (0..CHUNK_POSITIONS).map(create_term).collect()
    }
}
