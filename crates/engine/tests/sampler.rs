//! The sampler against its plain definition.
#![expect(clippy::disallowed_methods, reason = "no result of the engine depends on this file's arithmetic")]

use layerpool_engine::Sampler;
use layerpool_grammar::GrammarCompiler;
use layerpool_model::SyntheticSpec;
use layerpool_tokenizer::Tokenizer;
use layerpool_types::{RepetitionPenalty, SampledToken, SamplingParameters};
use proptest::prelude::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::sync::Arc;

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
        let mut sampler = Sampler::new(parameters.clone(), None);
        let mut counts = vec![0.0; logits.len()];
        (0..DRAW_COUNT).for_each(|position| counts[sampler.sample_token(&logits, position).id as usize] += 1.0);
        for (count, probability) in counts.iter().zip(compute_expected_distribution(&logits, &parameters)) {
            let expected = probability * f64::from(DRAW_COUNT);
            let tolerance = if probability == 0.0 { 0.0 } else { 5.0 * expected.sqrt() + 3.0 };
            assert!((count - expected).abs() <= tolerance, "{count} draws, expected {expected}: {parameters:?}");
        }
    }
}

/// Requires Pearson's statistic to lie within five standard deviations of its mean.
fn assert_counts_fit(counts: &[f64], probabilities: &[f64], case: &str) {
    let draw_count: f64 = counts.iter().sum();
    // Adjacent tokens share a class until it expects 20 draws.
    let mut classes = vec![(0.0, 0.0)];
    for (&count, &probability) in counts.iter().zip(probabilities) {
        assert!(probability > 0.0 || count == 0.0, "{case}: an excluded token has {count} draws");
        if probability > 0.0 && classes.last().unwrap().1 >= 20.0 {
            classes.push((0.0, 0.0));
        }
        let class = classes.last_mut().unwrap();
        *class = (class.0 + count, class.1 + probability * draw_count);
    }
    let statistic: f64 = classes.iter().map(|(count, expected)| (count - expected).powi(2) / expected).sum();
    let mean = classes.len() as f64 - 1.0;
    assert!((statistic - mean).abs() < 5.0 * (2.0 * mean).sqrt(), "{case}: chi-squared {statistic}, expected {mean}");
}

#[test]
fn draws_over_positions_and_over_seeds_pass_a_chi_squared_test() {
    for (token_count, draw_count, temperature, top_k, top_p, min_p) in [
        (700, 200_000, 1.0, 0, 1.0, 0.0),
        (700, 50_000, 0.4, 0, 1.0, 0.0),
        (700, 50_000, 0.7, 20, 1.0, 0.0),
        (700, 50_000, 1.5, 0, 0.8, 0.0),
        (700, 50_000, 1.0, 0, 1.0, 0.05),
        (700, 50_000, 2.0, 80, 0.9, 0.2),
        (150_000, 2_000, 2.0, 0, 1.0, 0.0),
    ] {
        let logits = draw_logits(token_count);
        let parameters = SamplingParameters { temperature, top_k, top_p, min_p, ..Default::default() };
        for is_seed_varied in [false, true] {
            let mut counts = vec![0.0; token_count];
            for index in 0..draw_count {
                let (seed, position) = if is_seed_varied { (index.into(), 5) } else { (5, index) };
                let mut sampler = Sampler::new(SamplingParameters { seed, ..parameters.clone() }, None);
                counts[sampler.sample_token(&logits, position).id as usize] += 1.0;
            }
            let case = format!("{token_count} tokens, is_seed_varied {is_seed_varied}, {parameters:?}");
            assert_counts_fit(&counts, &compute_expected_distribution(&logits, &parameters), &case);
        }
    }
}

#[test]
fn tokens_at_adjacent_positions_are_independent() {
    let mut sampler = Sampler::new(SamplingParameters::default(), None);
    let mut counts = [0.0; 16 * 16];
    for pair in 0..200_000 {
        let [first, second] = [0, 1].map(|offset| sampler.sample_token(&[0.0; 16], 2 * pair + offset).id as usize);
        counts[16 * first + second] += 1.0;
    }
    assert_counts_fit(&counts, &[1.0 / 256.0; 256], "pairs of tokens");
}

/// Shared Gumbel noise agrees with a probability of at least `(1 - d) / (1 + d)` at a total variation distance `d`.
#[test]
fn similar_distributions_mostly_select_the_same_token() {
    const DRAW_COUNT: u32 = 20_000;
    let (logits, mut random) = (draw_logits(700), ChaCha8Rng::seed_from_u64(6));
    let draft_logits: Vec<f32> = logits.iter().map(|logit| logit + random.random::<f32>()).collect();
    for (top_k, top_p) in [(0, 1.0), (20, 0.95)] {
        let parameters = SamplingParameters { top_k, top_p, ..Default::default() };
        let [served, draft] = [&logits, &draft_logits].map(|logits| compute_expected_distribution(logits, &parameters));
        let distance = served.iter().zip(draft).map(|(served, draft)| (served - draft).abs()).sum::<f64>() / 2.0;
        let mut sampler = Sampler::new(parameters, None);
        let mut sample = |logits, position| sampler.sample_token(logits, position).id;
        let equal_count =
            (0..DRAW_COUNT).filter(|&index| sample(&logits, index) == sample(&draft_logits, index)).count();
        let agreement = equal_count as f64 / f64::from(DRAW_COUNT);
        assert!(agreement >= (1.0 - distance) / (1.0 + distance), "agreement {agreement} at distance {distance}");
    }
}

#[test]
fn a_token_depends_on_seed_and_position_and_not_on_call_order() {
    let logits = draw_logits(300);
    let sample = |seed, positions: &mut dyn Iterator<Item = u32>| {
        let mut sampler = Sampler::new(SamplingParameters { seed, ..Default::default() }, None);
        positions.map(|position| sampler.sample_token(&logits, position).id).collect::<Vec<_>>()
    };
    let forward = sample(1, &mut (0..50));
    assert!(sample(1, &mut (0..50).rev()).iter().eq(forward.iter().rev()));
    assert_ne!(sample(2, &mut (0..50)), forward);
}

#[test]
fn greedy_selection_applies_bias_and_penalties_and_breaks_ties_by_id() {
    let mut sampler = Sampler::new(
        SamplingParameters {
            temperature: 0.0,
            presence_penalty: 1.0,
            frequency_penalty: 0.5,
            logit_bias: vec![(0, -100.0), (99, 100.0)],
            ..Default::default()
        },
        None,
    );
    let ids: Vec<u32> = (0..6).map(|position| sampler.sample_token(&[9.0, 2.0, 2.0, 3.75], position).id).collect();
    assert_eq!(ids, [3, 3, 1, 2, 3, 3]);
}

#[test]
fn repetition_penalty_applies_to_prompt_and_output_within_its_window() {
    for (window_tokens, expected) in [(u32::MAX, [1, 2, 0, 0]), (1, [1, 0, 1, 0])] {
        for logits in [[4.0, 3.0, 2.5], [-2.5, -3.0, -4.0]] {
            let repetition_penalty = Some(RepetitionPenalty { factor: 2.0, window_tokens, prompt_tokens: vec![0] });
            let mut sampler =
                Sampler::new(SamplingParameters { temperature: 0.0, repetition_penalty, ..Default::default() }, None);
            assert_eq!([1, 2, 3, 4].map(|position| sampler.sample_token(&logits, position).id), expected);
        }
    }
}

fn build_tokenizer() -> Arc<Tokenizer> {
    Arc::new(
        Tokenizer::new(&SyntheticSpec::build_small("llama").open_model().unwrap().get_metadata().vocabulary).unwrap(),
    )
}

#[test]
fn grammar_holds_under_every_filter_and_after_a_replay_of_any_length() {
    let tokenizer = build_tokenizer();
    let compiler = GrammarCompiler::new(tokenizer.clone());
    let logits = draw_logits(tokenizer.get_token_count());
    for (temperature, top_k, top_p, min_p) in
        [(0.0, 0, 1.0, 0.0), (2.0, 0, 1.0, 0.0), (2.0, 99, 1.0, 0.0), (2.0, 0, 0.99, 0.0), (2.0, 0, 1.0, 0.01)]
    {
        let grammar = Some(r#"start: /[0-9]{5}/ "é" /[a-z]{4}/"#.to_owned());
        let parameters = SamplingParameters {
            temperature,
            top_k,
            top_p,
            min_p,
            grammar,
            frequency_penalty: 1.0,
            ..Default::default()
        };
        let generate_after = |replayed: &[SampledToken]| -> Vec<SampledToken> {
            let mut sampler = Sampler::new(parameters.clone(), Some(&compiler));
            replayed.iter().for_each(|token| sampler.accept_token(token.id));
            (replayed.len() as u32..12).map(|position| sampler.sample_token(&logits, position)).collect()
        };
        let tokens = generate_after(&[]);
        let bytes: Vec<u8> = tokens.iter().flat_map(|token| tokenizer.get_token_bytes(token.id)).copied().collect();
        assert!(bytes[..5].iter().all(u8::is_ascii_digit) && bytes[7..11].iter().all(u8::is_ascii_lowercase));
        assert_eq!(&bytes[5..7], "é".as_bytes());
        assert!(tokenizer.get_stop_tokens().contains(&tokens[11].id) && !tokens[11].has_grammar_failed);
        (1..12).for_each(|count| assert_eq!(generate_after(&tokens[..count]), tokens[count..]));
    }
}

#[test]
fn grammar_that_cannot_be_applied_is_reported() {
    let tokenizer = build_tokenizer();
    let compiler = GrammarCompiler::new(tokenizer.clone());
    for (grammar, compiler, replayed) in
        [("start: /a/", None, ""), ("start: (", Some(&compiler), ""), ("start: /a+/", Some(&compiler), "b")]
    {
        let mut sampler =
            Sampler::new(SamplingParameters { grammar: Some(grammar.into()), ..Default::default() }, compiler);
        tokenizer.encode_text(replayed).into_iter().for_each(|id| sampler.accept_token(id));
        assert!(sampler.sample_token(&draw_logits(tokenizer.get_token_count()), 0).has_grammar_failed, "{grammar}");
    }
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
    let token = Sampler::new(parameters, None).sample_token(&logits, 0);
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
        let token = Sampler::new(parameters, None).sample_token(&logits, 0);
        prop_assert!((token.id as usize) < logits.len() && token.logprob.unwrap().is_finite());
    }
}

#[test]
fn long_text_of_an_ambiguous_grammar_continues_after_a_replay() {
    let tokenizer = build_tokenizer();
    let compiler = GrammarCompiler::new(tokenizer.clone());
    let grammar = Some("start: /([A-Za-z]+ ?){600,700}[.]/".to_owned());
    let mut sampler = Sampler::new(SamplingParameters { grammar, ..Default::default() }, Some(&compiler));
    tokenizer.encode_text(&"abcdefghi ".repeat(65)).into_iter().for_each(|id| sampler.accept_token(id));
    assert!(!sampler.sample_token(&draw_logits(tokenizer.get_token_count()), 0).has_grammar_failed);
}
