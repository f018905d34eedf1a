//! The sampler against its plain definition.
#![expect(clippy::disallowed_methods, reason = "no result of the engine depends on this file's arithmetic")]

use layerpool_engine::Sampler;
use layerpool_types::SamplingParameters;
use proptest::prelude::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn rank_tokens(logits: &[f32]) -> Vec<usize> {
    let mut tokens: Vec<usize> = (0..logits.len()).collect();
    tokens.sort_by(|&left, &right| logits[right].total_cmp(&logits[left]));
    tokens
}

fn compute_expected_distribution(logits: &[f32], parameters: &SamplingParameters) -> Vec<f64> {
    let mut tokens = rank_tokens(logits);
    let largest = logits[tokens[0]];
    let get_weight = |token: &usize| f64::from((logits[*token] - largest) / parameters.temperature).exp();
    if parameters.top_k > 0 {
        tokens.truncate(parameters.top_k as usize);
    }
    let mut remaining_mass = tokens.iter().map(get_weight).sum::<f64>() * f64::from(parameters.top_p);
    tokens.retain(|token| {
        let is_kept = remaining_mass > 0.0 && get_weight(token) >= f64::from(parameters.min_p);
        remaining_mass -= get_weight(token);
        is_kept
    });
    let total: f64 = tokens.iter().map(get_weight).sum();
    let mut distribution = vec![0.0; logits.len()];
    tokens.iter().for_each(|token| distribution[*token] = get_weight(token) / total);
    distribution
}

/// Multiples of 1/64, so that probabilities are equal exactly where logits are.
fn draw_logits(count: usize) -> Vec<f32> {
    let mut random = ChaCha8Rng::seed_from_u64(5);
    (0..count).map(|_| (random.random::<f32>().powi(20) * 512.0).round() / 64.0).collect()
}

#[test]
fn frequencies_follow_the_filtered_distribution() {
    const DRAW_COUNT: u32 = 20_000;
    let logits = draw_logits(700);
    for (temperature, top_k, top_p, min_p) in [
        (1.0, 0, 1.0, 0.0),
        (0.7, 5, 1.0, 0.0),
        (1.5, 0, 0.9, 0.0),
        (1.0, 0, 1.0, 0.1),
        (2.0, 40, 0.6, 0.05),
        (1.0, 0, 0.99, 0.01),
    ] {
        let parameters = SamplingParameters { seed: 9, temperature, top_k, top_p, min_p, ..Default::default() };
        let mut sampler = Sampler::new(parameters.clone());
        let mut counts = vec![0.0; logits.len()];
        (0..DRAW_COUNT).for_each(|position| counts[sampler.sample_token(&logits, position).id as usize] += 1.0);
        for (count, probability) in counts.iter().zip(compute_expected_distribution(&logits, &parameters)) {
            let expected = probability * f64::from(DRAW_COUNT);
            let tolerance = if probability == 0.0 { 0.0 } else { 5.0 * expected.sqrt() + 3.0 };
            assert!((count - expected).abs() <= tolerance, "{count} draws, expected {expected}: {parameters:?}");
        }
    }
}

#[test]
fn a_token_depends_on_seed_and_position_and_not_on_call_order() {
    let logits = draw_logits(300);
    let sample = |seed, positions: &mut dyn Iterator<Item = u32>| {
        let mut sampler = Sampler::new(SamplingParameters { seed, ..Default::default() });
        positions.map(|position| sampler.sample_token(&logits, position).id).collect::<Vec<_>>()
    };
    let forward = sample(1, &mut (0..50));
    assert!(sample(1, &mut (0..50).rev()).iter().eq(forward.iter().rev()));
    assert_ne!(sample(2, &mut (0..50)), forward);
}

#[test]
fn greedy_selection_applies_bias_and_penalties_and_breaks_ties_by_id() {
    let mut sampler = Sampler::new(SamplingParameters {
        temperature: 0.0,
        presence_penalty: 1.0,
        frequency_penalty: 0.5,
        logit_bias: vec![(0, -100.0), (99, 100.0)],
        ..Default::default()
    });
    let ids: Vec<u32> = (0..6).map(|position| sampler.sample_token(&[9.0, 2.0, 2.0, 3.75], position).id).collect();
    assert_eq!(ids, [3, 3, 1, 2, 3, 3]);
}

#[test]
fn logprobs_are_those_of_the_unmodified_logits() {
    let logits = draw_logits(1000);
    let log_sum = logits.iter().map(|&logit| f64::from(logit).exp()).sum::<f64>().ln();
    let parameters = SamplingParameters {
        temperature: 0.5,
        logit_bias: vec![(7, 100.0)],
        top_logprob_count: Some(20),
        ..Default::default()
    };
    let token = Sampler::new(parameters).sample_token(&logits, 0);
    assert_eq!(token.id, 7);
    assert!(token.top_logprobs.iter().map(|&(id, _)| id as usize).eq(rank_tokens(&logits).into_iter().take(20)));
    for (id, logprob) in token.top_logprobs.into_iter().chain([(7, token.logprob.unwrap())]) {
        assert!((f64::from(logprob) - (f64::from(logits[id as usize]) - log_sum)).abs() < 1e-5);
    }
}

proptest! {
    #[test]
    fn any_logits_give_a_token_and_finite_logprobs(
        logits in prop::collection::vec(prop::num::f32::ANY, 1..600),
        temperature in prop::sample::select(vec![0.0, 1e-38, 1.0, 2.0]),
        top_k in 0u32..700,
        top_p in prop::sample::select(vec![0.0, 0.5, 1.0]),
        min_p in prop::sample::select(vec![0.0, 0.5, 1.0]),
    ) {
        let parameters = SamplingParameters { temperature, top_k, top_p, min_p, top_logprob_count: Some(3), ..Default::default() };
        let token = Sampler::new(parameters).sample_token(&logits, 0);
        prop_assert!((token.id as usize) < logits.len() && token.logprob.unwrap().is_finite());
    }
}
