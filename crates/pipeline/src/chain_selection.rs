//! Chooses among replica chains without the leader, and with no state shared between routers.

use crate::{router::Route, scheduler::Offer};
use layerpool_types::{ContentHash, PAGE_TOKENS};

/// Chains that are asked for an offer at once.
pub const ROUND_SIZE: usize = 4;
/// Further rounds are asked while no chain has a free slot.
pub const MAX_ROUND_COUNT: usize = 3;

/// Orders `routes` by rendezvous hash, so that every router asks the same chains about one conversation. The first
/// stage's node is hashed, because it tends to outlast a repair of its chain.
pub fn rank_routes(routes: &mut [Route], conversation_key: u64) {
    routes.sort_by_cached_key(|route| ContentHash::hash_value(&(conversation_key, route.first_node)));
}

impl Offer {
    pub fn has_free_slot(&self) -> bool {
        self.request_count < self.slot_count
    }

    /// The time to finish, in units of the time that a request takes per token.
    fn estimate_finish_time(&self, default_token_seconds: f32) -> f32 {
        let waiting_count = (self.request_count + 1).saturating_sub(self.slot_count);
        let token_seconds = if self.token_seconds > 0.0 { self.token_seconds } else { default_token_seconds };
        // Sessions that share a chain slow each other down, though less than waiting for them would.
        token_seconds * (1.0 + (waiting_count as f32 + 0.5 * self.request_count as f32) / self.slot_count as f32)
    }
}

/// The index of the offer that holds the prompt's prefix, unless a full round of requests waits there; otherwise of the
/// one that will finish soonest.
pub fn select_offer(offers: &[Offer]) -> Option<usize> {
    let is_overloaded = |offer: &Offer| offer.request_count >= 2 * offer.slot_count;
    let longest_prefix = offers.iter().filter(|offer| !is_overloaded(offer)).map(|offer| offer.cached_tokens).max();
    let holds_prefix =
        |offer: &Offer| longest_prefix.is_none_or(|longest| offer.cached_tokens + PAGE_TOKENS / 4 > longest);
    let measured = offers.iter().map(|offer| offer.token_seconds).filter(|&seconds| seconds > 0.0);
    let default_token_seconds = measured.reduce(f32::min).unwrap_or(1.0);
    let candidates = offers.iter().enumerate().filter(|(_, offer)| holds_prefix(offer));
    let times = candidates.map(|(index, offer)| (index, offer.estimate_finish_time(default_token_seconds)));
    times.min_by(|a, b| a.1.total_cmp(&b.1)).map(|(index, _)| index)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_offer(cached_tokens: u32, request_count: u32, token_seconds: f32) -> Offer {
        Offer { cached_tokens, slot_count: 6, request_count, token_seconds }
    }

    #[test]
    fn cached_prefix_wins_until_its_chain_is_overloaded() {
        assert_eq!(select_offer(&[make_offer(100, 0, 0.01), make_offer(400, 11, 0.02)]), Some(1));
        assert_eq!(select_offer(&[make_offer(100, 0, 0.01), make_offer(400, 12, 0.02)]), Some(0));
    }

    #[test]
    fn equal_prefixes_go_to_the_chain_that_finishes_soonest() {
        assert_eq!(select_offer(&[make_offer(100, 5, 0.01), make_offer(102, 1, 0.01)]), Some(1));
        assert_eq!(select_offer(&[make_offer(0, 5, 0.01), make_offer(0, 1, 0.05)]), Some(0));
        assert_eq!(select_offer(&[make_offer(0, 20, 0.01), make_offer(0, 15, 0.01)]), Some(1));
        assert_eq!(select_offer(&[]), None);
    }
}
