//! Selects the positions with the highest scores, in memory that does not grow with the context.

/// A position and its score, ordered by descending score and then by ascending position.
pub(super) type Candidate = u64;

/// Ordered after every candidate.
const NO_CANDIDATE: Candidate = u64::MAX;

/// Keeps the best `candidates.len() / 2` of the scores that it receives.
pub(super) struct TopPositions<'a> {
    candidates: &'a mut [Candidate],
    length: usize,
    /// Enough candidates precede this one.
    threshold: Candidate,
}

impl<'a> TopPositions<'a> {
    /// `candidates` has at least two elements.
    pub fn new(candidates: &'a mut [Candidate]) -> Self {
        Self { candidates, length: 0, threshold: NO_CANDIDATE }
    }

    pub fn add_scores(&mut self, first_position: usize, scores: &[f32]) {
        let (mut length, mut threshold) = (self.length, self.threshold);
        for (position, score) in (first_position as u64..).zip(scores) {
            let bits = score.to_bits();
            let descending_bits = if score.is_sign_negative() { bits } else { bits ^ (u32::MAX >> 1) };
            let candidate = u64::from(descending_bits) << 32 | position;
            // No branch, because the comparison is unpredictable.
            self.candidates[length] = candidate;
            length += usize::from(candidate < threshold);
            if length == self.candidates.len() {
                length /= 2;
                threshold = *self.candidates.select_nth_unstable(length).1;
            }
        }
        (self.length, self.threshold) = (length, threshold);
    }

    /// Leaves the buffer as an argument for `select_positions`.
    pub fn finish_candidates(self) {
        self.candidates[self.length..].fill(NO_CANDIDATE);
    }
}

/// Fills `positions` with the best of `candidates`, in ascending order. Those are the joined buffers of several
/// [`TopPositions`], which have together received at least `positions.len()` scores.
pub(super) fn select_positions(candidates: &mut [Candidate], positions: &mut [u32]) {
    candidates.select_nth_unstable(positions.len());
    positions.iter_mut().zip(candidates).for_each(|(position, candidate)| *position = *candidate as u32);
    positions.sort_unstable();
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn selection_equals_a_stable_sort_for_any_division(
            scores in prop::collection::vec((-8i8..8).prop_map(f32::from), 40..400),
            selected_count in 1usize..40,
            part_length in 1usize..400,
        ) {
            let mut candidates = vec![0; 2 * selected_count * scores.len().div_ceil(part_length)];
            for (part, buffer) in candidates.chunks_mut(2 * selected_count).enumerate() {
                let mut top = TopPositions::new(buffer);
                top.add_scores(part * part_length, scores.chunks(part_length).nth(part).unwrap());
                top.finish_candidates();
            }
            let mut positions = vec![0; selected_count];
            select_positions(&mut candidates, &mut positions);
            let mut expected = Vec::from_iter(0..scores.len() as u32);
            expected.sort_by(|&left, &right| scores[right as usize].total_cmp(&scores[left as usize]));
            expected.truncate(selected_count);
            expected.sort();
            prop_assert_eq!(positions, expected);
        }
    }
}
