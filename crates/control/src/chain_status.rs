//! The committed status of a chain. `coordinator/transition.rs` changes it. Times are on the cluster clock.

use layerpool_types::{ChainId, ChainPhase, LinkEstimate};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainStatus {
    pub state: ChainState,
    /// The plan that put the chain into service. An earlier one may have listed it as a standby.
    pub epoch: u64,
    /// Since when a chain that has activated is unable to serve.
    pub outage_start_ms: Option<u64>,
    /// No stream of the chain belongs to an earlier plan. A leader that no stage can tell relies on this.
    pub min_stream_epoch: u64,
    /// The chain whose place this one took.
    pub predecessor: Option<ChainId>,
    /// The chains that take this one's place once none of them is pending.
    pub successors: Vec<ChainId>,
    /// The hop after each stage, as measured before the commit or since a large change.
    pub hops: Vec<Option<LinkEstimate>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChainState {
    /// The stages fetch and load.
    Pending {
        /// It was planned for a broken chain, and is aborted if that one recovers first.
        is_repair: bool,
        /// It can neither load nor be replaced, so no request or command waits for it.
        is_blocked: bool,
        /// The oldest plan among the streams that have lost their own chain and wait for this one.
        stream_epoch: Option<u64>,
    },
    /// It takes requests.
    Active,
    /// It is broken and its repair is committed, so its streams no longer wait for it. It is active again if it links.
    Replaced,
    /// A pending chain needs its memory, which its older streams hold in any case. It takes requests until those have
    /// ended.
    Outgoing {
        /// It has drained before.
        is_reactivated: bool,
    },
    /// Its streams finish, and it takes no request.
    Draining {
        start_ms: u64,
        /// The streams for which it was reactivated have ended. Later ones do not repeat that, so that a busy cluster
        /// completes its change too.
        is_final: bool,
    },
}

impl ChainStatus {
    pub fn get_phase(&self) -> ChainPhase {
        match self.state {
            ChainState::Pending { .. } => ChainPhase::Pending,
            ChainState::Active | ChainState::Replaced | ChainState::Outgoing { .. } => ChainPhase::Active,
            ChainState::Draining { .. } => ChainPhase::Draining,
        }
    }

    pub fn is_pending(&self) -> bool {
        self.get_phase() == ChainPhase::Pending
    }

    pub fn is_pending_repair(&self) -> bool {
        matches!(self.state, ChainState::Pending { is_repair: true, .. })
    }

    /// Whether the chain is pending, and requests or streams wait for it.
    pub fn is_awaited(&self) -> bool {
        self.is_pending_repair() || self.find_waiting_epoch().is_some()
    }

    /// The oldest plan among the streams that wait for a pending chain.
    pub fn find_waiting_epoch(&self) -> Option<u64> {
        match self.state {
            ChainState::Pending { stream_epoch, .. } => stream_epoch,
            _ => None,
        }
    }

    pub fn is_serving(&self) -> bool {
        self.get_phase() == ChainPhase::Active && self.outage_start_ms.is_none()
    }

    /// Whether the chain should take requests, now or once it has loaded, and cannot.
    pub fn is_broken(&self) -> bool {
        matches!(self.state, ChainState::Pending { is_blocked: true, .. })
            || self.get_phase() == ChainPhase::Active && self.outage_start_ms.is_some()
    }

    /// Whether the chain remains once every pending chain has activated.
    pub fn is_target(&self) -> bool {
        self.get_phase() != ChainPhase::Draining && self.successors.is_empty()
    }
}
