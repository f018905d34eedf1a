//! Chooses among replica chains without the leader, and with no state shared between routers.

use crate::{routing::table::Route, scheduler::ChainEstimate};
use layerpool_types::{CacheScope, ContentHash};

/// Chains that are asked for an estimate at once.
pub const ROUND_SIZE: usize = 4;
/// Further rounds are asked until [`ChainEstimate::ends_search`].
pub const MAX_ROUND_COUNT: usize = 3;
/// The time of one prompt token, as a fraction of an output token's.
const PROMPT_TOKEN_COST: f32 = 0.05;
/// Assumed for other requests, and for one whose `max_tokens` is larger.
const TYPICAL_OUTPUT_TOKENS: u32 = 200;

/// Orders `routes` by rendezvous hash, so that every router asks the same chains about one conversation. The first
/// stage's node is hashed, because it tends to outlast a repair of its chain.
pub fn rank_routes(routes: &mut [Route], scope: CacheScope, conversation_key: u64) {
    routes.sort_by_cached_key(|route| ContentHash::hash_value(&(scope, conversation_key, route.first_node)));
}

impl ChainEstimate {
    /// Whether further chains need not be asked.
    pub fn ends_search(&self, is_follow_up: bool) -> bool {
        if is_follow_up { self.holds_conversation && !self.is_overloaded() } else { self.has_free_slot() }
    }

    pub fn has_free_slot(&self) -> bool {
        self.request_count < self.slot_count
    }

    pub fn get_prefill_seconds(&self) -> f32 {
        self.prompt_token_seconds * self.uncached_tokens as f32
    }

    /// A request would wait for a whole round of others.
    fn is_overloaded(&self) -> bool {
        self.request_count >= 2 * self.slot_count
    }

    fn estimate_finish_seconds(&self, output_tokens: u32, default_token_seconds: f32) -> f32 {
        let token_seconds = if self.token_seconds > 0.0 { self.token_seconds } else { default_token_seconds };
        let waiting_count = (self.request_count + 1).saturating_sub(self.slot_count) as f32;
        // Sessions that share a chain slow each other down, though less than waiting for them would.
        let slowdown = 1.0 + 0.5 * self.request_count as f32 / self.slot_count as f32;
        let own_tokens = PROMPT_TOKEN_COST * self.uncached_tokens as f32 + output_tokens as f32;
        token_seconds * (own_tokens * slowdown + waiting_count * TYPICAL_OUTPUT_TOKENS as f32 / self.slot_count as f32)
    }
}

/// The index of the chain that will finish soonest, among those that hold the conversation if any of them is not
/// overloaded. A conversation that moves leaves its cache behind, which costs later requests too.
pub fn select_estimate(estimates: &[ChainEstimate], max_tokens: u32) -> Option<usize> {
    let measured = estimates.iter().map(|estimate| estimate.token_seconds).filter(|&seconds| seconds > 0.0);
    let default_token_seconds = measured.reduce(f32::min).unwrap_or(1.0);
    let rank_estimate = |estimate: &ChainEstimate| {
        let seconds = estimate.estimate_finish_seconds(max_tokens.min(TYPICAL_OUTPUT_TOKENS), default_token_seconds);
        // The bits of non-negative floats order like the floats.
        (!estimate.holds_conversation || estimate.is_overloaded(), seconds.to_bits())
    };
    (0..estimates.len()).min_by_key(|&index| rank_estimate(&estimates[index]))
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
            token_seconds,
            prompt_token_seconds: 0.0,
        }
    }

    #[test]
    fn conversation_stays_on_its_chain_until_that_is_overloaded() {
        let make_holder =
            |request_count| ChainEstimate { holds_conversation: true, ..build_estimate(20, request_count, 0.02) };
        assert_eq!(select_estimate(&[build_estimate(400, 0, 0.01), make_holder(11)], 100), Some(1));
        assert_eq!(select_estimate(&[build_estimate(400, 0, 0.01), make_holder(12)], 100), Some(0));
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
