//! Selects the experts of one token.

use bytemuck::{Pod, Zeroable};
use layerpool_kernels::{Isa, apply_softmax, compute_sigmoid, compute_softplus};
use layerpool_model::{ExpertConfig, ExpertGating};

#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Selection {
    pub expert: u32,
    pub weight: f32,
}

#[derive(Clone, Copy)]
pub(super) enum ExpertChoice<'a> {
    /// In order of descending score plus `bias`; of equal sums, the lower index is first.
    Highest { bias: Option<&'a [f32]> },
    /// The experts that start this list.
    Fixed(&'a [u32]),
}

/// The elements of temporary memory that `select_experts` needs.
pub(super) fn count_temporary_values(config: &ExpertConfig) -> usize {
    config.count + config.group_count
}

/// Fills `selections`. `scores` holds the router's logits on entry.
pub(super) fn select_experts(
    isa: Isa,
    config: &ExpertConfig,
    choice: ExpertChoice,
    scores: &mut [f32],
    temporary: &mut [f32],
    selections: &mut [Selection],
) {
    match config.gating {
        ExpertGating::Softmax => apply_softmax(isa, scores),
        ExpertGating::Sigmoid => scores.iter_mut().for_each(|score| *score = compute_sigmoid(*score)),
        ExpertGating::SqrtSoftplus => scores.iter_mut().for_each(|score| *score = compute_softplus(*score).sqrt()),
    }
    let (priorities, group_scores) = temporary.split_at_mut(config.count);
    if let ExpertChoice::Highest { bias } = choice {
        priorities.copy_from_slice(scores);
        priorities.iter_mut().zip(bias.unwrap_or_default()).for_each(|(priority, bias)| *priority += bias);
        if config.group_count > 1 {
            exclude_groups(isa, config, priorities, group_scores);
        }
    }
    for (index, selection) in selections.iter_mut().enumerate() {
        let expert = match choice {
            ExpertChoice::Highest { .. } => take_largest(isa, priorities),
            ExpertChoice::Fixed(experts) => experts[index] as usize,
        };
        *selection = Selection { expert: expert as u32, weight: scores[expert] };
    }
    let weight_sum: f32 = selections.iter().map(|selection| selection.weight).sum();
    let divisor = if config.normalizes_weights { weight_sum.max(f32::MIN_POSITIVE) } else { 1.0 };
    selections.iter_mut().for_each(|selection| selection.weight = selection.weight / divisor * config.weight_scale);
}

/// Gives the lowest priority to every expert outside the `active_group_count` best groups.
fn exclude_groups(isa: Isa, config: &ExpertConfig, priorities: &mut [f32], group_scores: &mut [f32]) {
    let group_size = priorities.len() / group_scores.len();
    for (score, group) in group_scores.iter_mut().zip(priorities.chunks_exact(group_size)) {
        let keep_two_largest =
            |(first, second): (f32, f32), &value: &f32| (first.max(value), second.max(first.min(value)));
        let (first, second) = group.iter().fold((f32::MIN, f32::MIN), keep_two_largest);
        *score = if config.gating == ExpertGating::Sigmoid { first + second } else { first };
    }
    (0..config.active_group_count).for_each(|_| _ = take_largest(isa, group_scores));
    for (&score, group) in group_scores.iter().zip(priorities.chunks_exact_mut(group_size)) {
        if score != f32::NEG_INFINITY {
            group.fill(f32::NEG_INFINITY);
        }
    }
}

/// Returns the first index of the largest value, and replaces that value with negative infinity.
fn take_largest(isa: Isa, values: &mut [f32]) -> usize {
    let index = crate::sampler::find_largest(isa, values);
    values[index] = f32::NEG_INFINITY;
    index
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select_two_experts(config: &ExpertConfig, bias: Option<&[f32]>, mut logits: [f32; 6]) -> [(u32, f32); 2] {
        let mut selections = [Selection::zeroed(); 2];
        let mut temporary = vec![0.0; count_temporary_values(config)];
        select_experts(
            Isa::Scalar,
            config,
            ExpertChoice::Highest { bias },
            &mut logits,
            &mut temporary,
            &mut selections,
        );
        selections.map(|selection| (selection.expert, selection.weight))
    }

    const CONFIG: ExpertConfig = ExpertConfig {
        count: 6,
        active_count: 2,
        feed_forward_size: 32,
        shared_feed_forward_size: 0,
        first_layer: 0,
        gating: ExpertGating::Softmax,
        normalizes_weights: true,
        weight_scale: 3.0,
        group_count: 1,
        active_group_count: 1,
        clamped_gate: None,
        hashed_layer_count: 0,
    };

    #[test]
    fn ties_select_the_lower_index_and_weights_are_normalized_then_scaled() {
        assert_eq!(select_two_experts(&CONFIG, None, [0.0, 2.0, 0.0, 2.0, 2.0, 1.0]), [(1, 1.5), (3, 1.5)]);
    }

    #[test]
    fn the_bias_changes_the_selection_and_not_the_weights() {
        let config = ExpertConfig { gating: ExpertGating::Sigmoid, normalizes_weights: false, ..CONFIG };
        let bias = [0.0, 0.0, 0.0, 0.0, 0.8, 0.9];
        assert_eq!(select_two_experts(&config, Some(&bias), [3.0, 3.0, 0.0, 0.0, 0.0, 0.0]), [(5, 1.5), (4, 1.5)]);
    }

    #[test]
    fn the_best_expert_is_excluded_with_its_group() {
        let config = ExpertConfig { gating: ExpertGating::Sigmoid, group_count: 2, ..CONFIG };
        assert_eq!(select_two_experts(&config, None, [9.0, -9.0, -9.0, 1.0, -9.0, 1.0]), [(3, 1.5), (5, 1.5)]);
    }

    #[test]
    fn softmax_gating_selects_the_group_of_the_best_expert() {
        let config = ExpertConfig { group_count: 2, ..CONFIG };
        let selections = select_two_experts(&config, None, [1.1, -8.0, -9.0, 1.0, -9.0, 1.0]);
        assert_eq!(selections.map(|(expert, _)| expert), [0, 1]);
    }
}
