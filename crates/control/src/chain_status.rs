//! The committed status of a chain.

use crate::state::State;
use layerpool_types::{ChainId, ChainPhase, LinkEstimate};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainStatus {
    pub phase: ChainPhase,
    pub is_broken: bool,
    /// The chain was planned for a broken one, and is aborted if that one recovers first.
    /// If `successors` is not empty, it means instead that this chain was broken when it was superseded.
    pub is_repair: bool,
    /// The chains that take this one's place once none of them is pending.
    pub successors: Vec<ChainId>,
    /// The hop after each stage, as measured before the commit or since a large change.
    pub hops: Vec<Option<LinkEstimate>>,
}

impl ChainStatus {
    /// Whether the chain remains once every pending chain has activated.
    pub fn is_target(&self) -> bool {
        self.phase != ChainPhase::Draining && self.successors.is_empty()
    }

    /// Whether the chain is broken and `state` has its repair, as opposed to a successor that repairs another chain.
    pub fn is_replaced_by_repair(&self, state: &State) -> bool {
        let is_repair = |id| state.statuses.get_row(id).is_some_and(|status| status.is_repair);
        self.is_broken && self.is_repair && self.successors.iter().any(is_repair)
    }
}
