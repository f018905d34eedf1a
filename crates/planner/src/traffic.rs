//! The traffic for which plans are optimized: what the nodes have observed, on top of a prior.

use crate::{Pool, Workload};
use layerpool_types::{Stage, TrafficTotals};
use serde::Serialize;

/// The weight of the prior. Prompt lengths have a heavy tail, and a few long ones must not move layers.
const PRIOR_REQUEST_COUNT: u64 = 100;
const PRIOR_PREDICTED_TOKENS: u64 = 400;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Traffic {
    /// The requests behind these figures, beside the prior.
    pub observed_request_count: u64,
    /// Prompt tokens that miss the cache, per output token and per request.
    pub prompt_ratio: f64,
    pub mean_prompt_tokens: f64,
    pub mean_output_tokens: f64,
    /// The mean position in its session of such a prompt token, and of an output token.
    pub mean_prompt_position: f64,
    pub mean_context_tokens: f64,
    /// The share of the tokens that are predicted. Zero without a draft model or a prediction layer.
    pub draft_acceptance: f64,
}

impl Traffic {
    pub fn from_pool(workload: &Workload, pool: &Pool) -> Self {
        let observed = pool.nodes.values().map(|node| node.traffic);
        let totals = observed.fold(build_prior(workload.context_tokens.into()), |sum, totals| {
            sum.combine_fields(totals, u64::saturating_add)
        });
        // The observations may be from a workload with a longer context.
        let compute_mean = |sum: u64, count: u64| (sum as f64 / count as f64).min(workload.context_tokens.into());
        Self {
            observed_request_count: totals.request_count - PRIOR_REQUEST_COUNT,
            prompt_ratio: compute_mean(totals.prompt_tokens, totals.output_tokens),
            mean_prompt_tokens: compute_mean(totals.prompt_tokens, totals.request_count),
            mean_output_tokens: compute_mean(totals.output_tokens, totals.request_count),
            mean_prompt_position: compute_mean(totals.prompt_position_sum, totals.prompt_tokens),
            mean_context_tokens: compute_mean(totals.output_position_sum, totals.output_tokens),
            draft_acceptance: if pool.draft.is_some() || workload.profile.prediction.is_some() {
                compute_mean(totals.matched_tokens, totals.predicted_tokens)
            } else {
                0.0
            },
        }
    }

    /// The traffic as the chain of `stages` has it.
    pub(crate) fn adapt_to_chain(self, stages: &[Stage], has_draft_model: bool) -> Self {
        let has_drafts = has_draft_model || stages.iter().any(|stage| stage.has_prediction_layer);
        Self { draft_acceptance: if has_drafts { self.draft_acceptance } else { 0.0 }, ..self }
    }
}

/// Multi-turn chat, in which a longer context also holds pasted documents.
fn build_prior(context_tokens: u64) -> TrafficTotals {
    let prompt_tokens = PRIOR_REQUEST_COUNT * (context_tokens / 32).clamp(180, 1024);
    let output_tokens = PRIOR_REQUEST_COUNT * (context_tokens / 128).clamp(72, 256);
    TrafficTotals {
        request_count: PRIOR_REQUEST_COUNT,
        prompt_tokens,
        prompt_position_sum: prompt_tokens * context_tokens / 4,
        output_tokens,
        output_position_sum: output_tokens * context_tokens / 4,
        predicted_tokens: PRIOR_PREDICTED_TOKENS,
        matched_tokens: PRIOR_PREDICTED_TOKENS * 3 / 4,
    }
}
