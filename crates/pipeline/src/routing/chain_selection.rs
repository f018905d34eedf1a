//! Chooses among replica chains without the leader, and with no state shared between routers.

use crate::{routing::table::Route, scheduler::ChainEstimate};
use layerpool_types::{CacheScope, ContentHash};

/// Chains that are asked for an estimate at once.
pub const ROUND_SIZE: usize = 4;
/// Further rounds are asked until [`ChainEstimate::ends_search`].
pub const MAX_ROUND_COUNT: usize = 3;
/// The least time of one prompt token, as a fraction of an output token's.
const PROMPT_TOKEN_COST: f32 = 0.05;
/// Assumed for other requests, and for one whose `max_tokens` is larger.
const TYPICAL_OUTPUT_TOKENS: u32 = 200;
/// A conversation leaves its chain only for one that finishes this many times sooner. Speeds are noisy, and a move
/// stores its pages a second time.
const MIN_MOVE_GAIN: f32 = 3.0;
/// Reading a token from another chain counts as this fraction of computing it. That covers slow links, and the layers
/// of a lost stage that has no backup.
pub const REMOTE_TOKEN_COST: f32 = 0.25;

/// Orders `routes` by rendezvous hash, so that every router asks the same chains about one conversation. The first
/// stage's node is hashed, because it tends to outlast a repair of its chain.
pub fn rank_routes(routes: &mut [Route], scope: CacheScope, conversation_key: u64) {
    routes.sort_by_cached_key(|route| ContentHash::hash_value(&(scope, conversation_key, route.first_node)));
}

impl ChainEstimate {
    /// The estimate for a flex request, which waits for every other request.
    pub fn include_flex_requests(self) -> Self {
        let request_count = self.request_count + self.flex_request_count;
        let has_room = self.has_room && self.request_count == 0 && request_count < self.slot_count;
        Self { request_count, has_room, ..self }
    }

    /// Whether further chains need not be asked.
    pub fn ends_search(&self, is_follow_up: bool) -> bool {
        if is_follow_up {
            self.holds_conversation && !self.is_overloaded()
        } else {
            self.request_count < self.slot_count
        }
    }

    pub fn get_prefill_seconds(&self) -> f32 {
        self.prompt_token_seconds * self.uncached_tokens as f32
    }

    /// A request would wait for a whole round of others.
    fn is_overloaded(&self) -> bool {
        !self.has_room && self.request_count >= 2 * self.slot_count
    }

    /// Sessions that share a chain slow each other down, though less than waiting for them would.
    fn estimate_slowdown(&self, other_session_count: u32) -> f32 {
        1.0 + 0.5 * other_session_count as f32 / self.slot_count as f32
    }

    fn estimate_finish_seconds(&self, output_tokens: u32, default_token_seconds: f32) -> f32 {
        let token_seconds = if self.token_seconds > 0.0 { self.token_seconds } else { default_token_seconds };
        let waiting_count = if self.has_room { 0 } else { (self.request_count + 1).saturating_sub(self.slot_count) };
        let queue_seconds = token_seconds * (waiting_count * TYPICAL_OUTPUT_TOKENS) as f32 / self.slot_count as f32;
        // Only long prompts are timed, so the prefill rate may predate a slowdown.
        let prefill_seconds =
            self.get_prefill_seconds().max(token_seconds * PROMPT_TOKEN_COST * self.uncached_tokens as f32);
        queue_seconds
            + (prefill_seconds + token_seconds * output_tokens as f32) * self.estimate_slowdown(self.request_count)
    }
}

/// The index of the chain that will finish soonest. One of unknown speed counts as the fastest, so that it is measured.
pub fn select_estimate(estimates: &[ChainEstimate], max_tokens: u32) -> Option<usize> {
    let measured = estimates.iter().map(|estimate| estimate.token_seconds).filter(|&seconds| seconds > 0.0);
    let default_token_seconds = measured.reduce(f32::min).unwrap_or(1.0);
    let holders = estimates.iter().filter(|estimate| estimate.holds_conversation);
    let new_tokens = holders.map(|estimate| estimate.uncached_tokens).min().unwrap_or(u32::MAX);
    let compute_cost = |estimate: &ChainEstimate| {
        let remote_tokens = estimate.uncached_tokens.saturating_sub(new_tokens);
        let uncached_tokens = estimate.uncached_tokens - (remote_tokens as f32 * (1.0 - REMOTE_TOKEN_COST)) as u32;
        let estimate = ChainEstimate { uncached_tokens, ..*estimate };
        let seconds = estimate.estimate_finish_seconds(max_tokens.min(TYPICAL_OUTPUT_TOKENS), default_token_seconds);
        if estimate.holds_conversation && !estimate.is_overloaded() { seconds / MIN_MOVE_GAIN } else { seconds }
    };
    estimates.iter().map(compute_cost).enumerate().min_by(|a, b| a.1.total_cmp(&b.1)).map(|(index, _)| index)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_estimate(uncached_tokens: u32, request_count: u32, token_seconds: f32) -> ChainEstimate {
        ChainEstimate {
            uncached_tokens,
            holds_conversation: false,
            slot_count: 6,
            request_count,
            flex_request_count: 0,
            has_room: request_count < 6,
            token_seconds,
            prompt_token_seconds: 0.0,
        }
    }

    fn build_holder(request_count: u32, token_seconds: f32) -> ChainEstimate {
        ChainEstimate { holds_conversation: true, ..build_estimate(20, request_count, token_seconds) }
    }

    #[test]
    fn conversation_stays_on_its_chain_unless_another_finishes_much_sooner() {
        for (holder, other_uncached_tokens, expected_index) in [
            (build_holder(5, 0.02), 400, 1),
            (ChainEstimate { has_room: true, ..build_holder(14, 0.01) }, 400, 1),
            (build_holder(11, 0.02), 400, 0),
            (build_holder(11, 0.02), 30_000, 1),
            (build_holder(14, 0.02), 30_000, 0),
            (build_holder(0, 0.05), 400, 0),
            (build_holder(0, 0.05), 30_000, 1),
        ] {
            let estimates = [build_estimate(other_uncached_tokens, 0, 0.01), holder];
            assert_eq!(select_estimate(&estimates, 100), Some(expected_index), "{estimates:?}");
        }
    }

    #[test]
    fn new_conversation_goes_to_the_chain_that_finishes_soonest() {
        assert_eq!(select_estimate(&[build_estimate(20, 6, 0.01), build_estimate(340, 5, 0.01)], 100), Some(1));
        assert_eq!(select_estimate(&[build_estimate(20, 6, 0.01), build_estimate(9000, 5, 0.01)], 100), Some(0));
        assert_eq!(select_estimate(&[build_estimate(20, 5, 0.01), build_estimate(20, 1, 0.05)], 100), Some(0));
        assert_eq!(select_estimate(&[build_estimate(20, 20, 0.01), build_estimate(20, 15, 0.01)], 100), Some(1));
        assert_eq!(select_estimate(&[], 100), None);
    }
}
