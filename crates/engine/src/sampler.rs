//! Selects a token as a pure function of logits, parameters, earlier selections, seed and position.
//!
//! The steps are: penalties and bias, the grammar's mask, temperature, `top_k`, `top_p` among the remaining tokens,
//! `min_p`, and Gumbel-max selection. Of equal values, the lower token id ranks first. Log-probabilities are those of
//! the unmodified logits.

mod draft;
mod logit_processor;

use layerpool_grammar::GrammarCompiler;
use layerpool_kernels::{GumbelNoise, Isa, apply_softmax, find_maximum};
use layerpool_types::{SampledToken, SamplingParameters};
use logit_processor::LogitProcessor;
use std::cell::RefCell;

/// Scans skip this many values at a time.
const BLOCK_LENGTH: usize = 256;

/// The exponential of this is zero in `f32`.
const MIN_EXPONENT: f32 = -200.0;

/// Each round of the search for candidates lowers its threshold by this factor, for this many rounds.
const THRESHOLD_STEP: f32 = 1.0 / 32.0;
const THRESHOLD_ROUND_COUNT: usize = 5;

/// Shared by all samplers of a thread, so that memory does not grow with sessions times vocabulary.
#[derive(Default)]
struct Workspace {
    values: Vec<f32>,
    candidates: Vec<(u32, f32)>,
}

impl Workspace {
    fn load_logits(&mut self, logits: &[f32]) {
        self.candidates.clear();
        self.candidates.reserve_exact(logits.len());
        logits.clone_into(&mut self.values);
    }
}

thread_local! {
    static WORKSPACE: RefCell<Workspace> = RefCell::default();
}

pub(crate) fn count_workspace_bytes(vocabulary_size: usize) -> usize {
    vocabulary_size * (size_of::<f32>() + size_of::<(u32, f32)>())
}

/// The sampling state of one request.
pub struct Sampler {
    parameters: SamplingParameters,
    processor: LogitProcessor,
    /// Every instruction set gives the same bits.
    isa: Isa,
}

impl Sampler {
    /// Without `compiler`, a grammar in `parameters` fails at the first token.
    pub fn new(parameters: SamplingParameters, compiler: Option<&GrammarCompiler>) -> Self {
        Self { processor: LogitProcessor::new(&parameters, compiler), parameters, isa: Isa::detect_best() }
    }

    /// Selects and accepts the token that will occupy `position`. For the first generated token, `position` is the
    /// length of the prompt. `logits` is not empty.
    pub fn sample_token(&mut self, logits: &[f32], position: u32) -> SampledToken {
        WORKSPACE.with_borrow_mut(|workspace| {
            workspace.load_logits(logits);
            self.processor.process_logits(&self.parameters, &mut workspace.values);
            let id = self.select_token(position, workspace);
            self.accept_token(id);
            let token = match self.parameters.top_logprob_count {
                Some(count) => self.report_logprobs(logits, id, count.into(), workspace),
                None => SampledToken { id, ..SampledToken::default() },
            };
            SampledToken {
                has_grammar_failed: self.processor.has_grammar_failed(&self.parameters),
                is_grammar_failure_transient: self.processor.is_grammar_failure_transient(),
                // A residual that is not finite makes every logit NaN.
                has_invalid_logits: logits[0].is_nan(),
                ..token
            }
        })
    }

    /// Advances the penalties and the grammar past a generated token, as sampling that token does.
    pub fn accept_token(&mut self, id: u32) {
        self.processor.accept_token(&self.parameters, id);
    }

    fn is_greedy(&self) -> bool {
        self.parameters.temperature <= 0.0 || self.parameters.top_k == 1
    }

    /// Selects from the processed logits in `workspace`.
    fn select_token(&self, position: u32, workspace: &mut Workspace) -> u32 {
        let SamplingParameters { seed, temperature, top_k, top_p, min_p, .. } = self.parameters;
        let Workspace { values, candidates } = workspace;
        let best_token = find_largest(self.isa, values);
        if self.is_greedy() {
            return best_token as u32;
        }
        self.convert_to_probabilities(values, best_token, temperature);
        let noise = GumbelNoise::new(seed, position);
        let has_top_k = top_k > 0 && (top_k as usize) < values.len();
        let (best_probability, min_probability) = (values[best_token], values[best_token] * min_p.min(1.0));
        if has_top_k {
            collect_largest(self.isa, values, best_probability, top_k as usize, candidates);
            truncate_to_mass(candidates, f64::from(top_p) * sum_candidates(candidates));
        } else if top_p < 1.0 {
            let mass = f64::from(top_p);
            collect_until(self.isa, values, best_probability, min_probability, candidates, |found| {
                sum_candidates(found) >= mass
            });
            sort_candidates(candidates);
            truncate_to_mass(candidates, mass);
        } else if min_p > 0.0 {
            collect_above(self.isa, values, min_probability, candidates);
        } else {
            return noise.select_from_all(self.isa, values);
        }
        noise.select_candidate(candidates.iter().copied().filter(|&(_, probability)| probability >= min_probability))
    }

    /// The result is finite for any logits.
    fn convert_to_probabilities(&self, logits: &mut [f32], best_token: usize, temperature: f32) {
        let largest = logits[best_token];
        for logit in logits.iter_mut() {
            let exponent = (*logit - largest) / temperature;
            *logit = if exponent > MIN_EXPONENT { exponent } else { MIN_EXPONENT };
        }
        apply_softmax(self.isa, logits);
    }

    fn report_logprobs(&self, logits: &[f32], id: u32, top_count: usize, workspace: &mut Workspace) -> SampledToken {
        let Workspace { values, candidates } = workspace;
        let best_token = find_largest(self.isa, logits);
        logits.clone_into(values);
        self.convert_to_probabilities(values, best_token, 1.0);
        let best_logprob = libm::logf(values[best_token]);
        let get_logprob = |id: u32| (logits[id as usize] - logits[best_token] + best_logprob).max(f32::MIN);
        collect_largest(self.isa, values, values[best_token], top_count, candidates);
        let top_logprobs = candidates.iter().map(|&(id, _)| (id, get_logprob(id))).collect();
        SampledToken { id, logprob: Some(get_logprob(id)), top_logprobs, ..SampledToken::default() }
    }
}

/// The first index of the largest value that is not NaN, or zero if there is none.
pub(crate) fn find_largest(isa: Isa, values: &[f32]) -> usize {
    let (mut largest, mut block_start) = (f32::NEG_INFINITY, 0);
    for (block_index, maximum) in values.chunks(BLOCK_LENGTH).map(|block| find_maximum(isa, block)).enumerate() {
        if maximum > largest {
            (largest, block_start) = (maximum, block_index * BLOCK_LENGTH);
        }
    }
    values[block_start..].iter().position(|&value| value == largest).map_or(0, |offset| block_start + offset)
}

/// Replaces `candidates` with the tokens whose probability is at least `threshold`, in order of id.
fn collect_above(isa: Isa, probabilities: &[f32], threshold: f32, candidates: &mut Vec<(u32, f32)>) {
    candidates.clear();
    for (block_index, block) in probabilities.chunks(BLOCK_LENGTH).enumerate() {
        if find_maximum(isa, block) >= threshold {
            let tokens = ((block_index * BLOCK_LENGTH) as u32..).zip(block.iter().copied());
            candidates.extend(tokens.filter(|&(_, probability)| probability >= threshold));
        }
    }
}

/// Lowers a threshold from `largest` to `floor` until the tokens above it suffice, so that few need sorting.
fn collect_until(
    isa: Isa,
    probabilities: &[f32],
    largest: f32,
    floor: f32,
    candidates: &mut Vec<(u32, f32)>,
    is_sufficient: impl Fn(&[(u32, f32)]) -> bool,
) {
    let thresholds =
        std::iter::successors(Some(largest * THRESHOLD_STEP), |threshold| Some(threshold * THRESHOLD_STEP));
    for threshold in thresholds.take(THRESHOLD_ROUND_COUNT).take_while(|&threshold| threshold > floor).chain([floor]) {
        collect_above(isa, probabilities, threshold, candidates);
        if is_sufficient(candidates) {
            return;
        }
    }
}

/// Replaces `candidates` with the `count` most probable tokens, in order.
fn collect_largest(isa: Isa, probabilities: &[f32], largest: f32, count: usize, candidates: &mut Vec<(u32, f32)>) {
    collect_until(isa, probabilities, largest, 0.0, candidates, |found| found.len() >= count);
    if count < candidates.len() {
        candidates.select_nth_unstable_by_key(count, compute_rank_key);
        candidates.truncate(count);
    }
    sort_candidates(candidates);
}

/// Ascending for descending probability, then ascending id. The bits of non-negative floats order like the floats.
fn compute_rank_key(&(id, probability): &(u32, f32)) -> u64 {
    (u64::from(!probability.to_bits()) << 32) | u64::from(id)
}

fn sort_candidates(candidates: &mut [(u32, f32)]) {
    candidates.sort_unstable_by_key(compute_rank_key);
}

fn sum_candidates(candidates: &[(u32, f32)]) -> f64 {
    candidates.iter().map(|&(_, probability)| f64::from(probability)).sum()
}

/// Keeps the shortest non-empty prefix whose probabilities add up to `mass`.
fn truncate_to_mass(candidates: &mut Vec<(u32, f32)>, mass: f64) {
    let mut sum = 0.0;
    let last_index = candidates.iter().position(|&(_, probability)| {
        sum += f64::from(probability);
        sum >= mass
    });
    candidates.truncate(last_index.map_or(usize::MAX, |index| index + 1));
}
