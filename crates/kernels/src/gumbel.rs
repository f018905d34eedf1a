//! Gumbel-max sampling, with noise that depends only on the seed, the position and the token id.
//!
//! A draft model that samples with the same noise selects the served model's token almost as often as their
//! distributions allow. See `journal/gumbel-max.md`.

use crate::Isa;
use crate::simd::dispatch;

/// `select_from_all` excludes this many tokens at a time.
const BLOCK_LENGTH: usize = 128;

/// Exceeds the rounding errors of the comparison that excludes a token.
const EXCLUSION_MARGIN: f64 = 1e-5;

/// The noise of all tokens at one position.
///
/// With `e = -ln(1 - u)` for a uniform `u`, Gumbel noise is `-ln(e)`. The largest sum of a log-probability and its
/// noise is therefore the largest *ratio* of a probability to its `e`.
#[derive(Clone, Copy)]
pub struct GumbelNoise {
    keys: [u32; 2],
}

/// The best token so far.
#[derive(Clone, Copy, Default)]
struct Selection {
    id: u32,
    ratio: f64,
}

impl GumbelNoise {
    /// The distance between adjacent values of `u`.
    const UNIFORM_STEP: f64 = 1.0 / (1u64 << 31) as f64;

    /// The keys are output `position` of a SplitMix64 generator whose state is the hashed seed.
    pub fn new(seed: u64, position: u32) -> Self {
        let state = mix_bits(seed).wrapping_add((u64::from(position) + 1).wrapping_mul(SPLIT_MIX_INCREMENT));
        Self { keys: bytemuck::cast(mix_bits(state)) }
    }

    /// Selects from pairs of a token id and a probability, which need not sum to one. At least one is positive.
    pub fn select_candidate(self, candidates: impl Iterator<Item = (u32, f32)>) -> u32 {
        candidates.fold(Selection::default(), |best, (id, probability)| self.update_selection(best, id, probability)).id
    }

    /// `select_candidate` for all tokens, by id.
    pub fn select_from_all(self, isa: Isa, probabilities: &[f32]) -> u32 {
        dispatch!(isa, |_simd| {
            let mut best = Selection::default();
            for (block_index, block) in probabilities.chunks(BLOCK_LENGTH).enumerate() {
                let (first_id, mut has_candidate) = ((block_index * BLOCK_LENGTH) as u32, false);
                for (index, &probability) in block.iter().enumerate() {
                    has_candidate |= self.can_exceed_selection(best, first_id + index as u32, probability);
                }
                if has_candidate {
                    for (id, &probability) in (first_id..).zip(block) {
                        best = self.update_selection(best, id, probability);
                    }
                }
            }
            best.id
        })
    }

    /// `u` in units of `UNIFORM_STEP`, rounded down: two keyed rounds of MurmurHash3's finalizer.
    #[inline(always)]
    fn hash_token(self, id: u32) -> i32 {
        let mut bits = id;
        for key in self.keys {
            bits = bits.wrapping_add(key);
            bits = (bits ^ (bits >> 16)).wrapping_mul(0x85EB_CA6B);
            bits = (bits ^ (bits >> 13)).wrapping_mul(0xC2B2_AE35);
            bits ^= bits >> 16;
        }
        (bits >> 1) as i32
    }

    /// Needs no logarithm, because `e` exceeds `u`.
    #[inline(always)]
    fn can_exceed_selection(self, best: Selection, id: u32, probability: f32) -> bool {
        probability > self.hash_token(id) as f32 * (best.ratio * Self::UNIFORM_STEP * (1.0 - EXCLUSION_MARGIN)) as f32
    }

    /// Of equal ratios, the lower id is selected.
    #[inline(always)]
    fn update_selection(self, best: Selection, id: u32, probability: f32) -> Selection {
        if !self.can_exceed_selection(best, id, probability) {
            return best;
        }
        let ratio = f64::from(probability) / self.draw_exponential(id);
        if (ratio, best.id) > (best.ratio, id) { Selection { id, ratio } } else { best }
    }

    /// The `libm` crate's logarithm is portable code, with the same bits on every platform.
    pub fn draw_exponential(self, id: u32) -> f64 {
        -libm::log1p(-(f64::from(self.hash_token(id)) + 0.5) * Self::UNIFORM_STEP)
    }
}

pub(crate) const SPLIT_MIX_INCREMENT: u64 = 0x9E37_79B9_7F4A_7C15;

/// The output function of SplitMix64.
pub(crate) fn mix_bits(bits: u64) -> u64 {
    let bits = (bits ^ (bits >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let bits = (bits ^ (bits >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    bits ^ (bits >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::samples::SampleGenerator;

    #[test]
    fn selection_is_the_largest_sum_of_log_probability_and_noise() {
        let mut generator = SampleGenerator::new(1);
        for position in 0..300 {
            let mut probabilities = generator.generate_values(1 + 17 * position as usize, position as f32 / 4.0);
            crate::apply_softmax(Isa::Scalar, &mut probabilities);
            let noise = GumbelNoise::new(7, position);
            let compute_sum =
                |id: u32| libm::log(probabilities[id as usize].into()) - libm::log(noise.draw_exponential(id));
            let ids = 0..probabilities.len() as u32;
            let expected = ids.clone().max_by(|&a, &b| compute_sum(a).total_cmp(&compute_sum(b))).unwrap();
            assert_eq!(noise.select_candidate(ids.rev().map(|id| (id, probabilities[id as usize]))), expected);
            for isa in Isa::list_supported() {
                assert_eq!(noise.select_from_all(isa, &probabilities), expected, "{isa}");
            }
        }
    }
}
