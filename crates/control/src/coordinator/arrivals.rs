//! Streams that have lost their chain, and have no lease on the next one until their router has moved them.
//!
//! Until then, the leader counts them as streams of that chain. Otherwise a repair could choose a standby that their plan
//! does not list, or an optional change could replace the only chain that it does list.

use super::{Step, health::Health, timer::Timer};
use layerpool_types::NodeId;
use std::time::Duration;

pub(super) struct Arrival {
    /// The oldest plan among the streams.
    pub epoch: u64,
    /// The nodes that may have their clients. A stream moves only while its router answers.
    pub routers: Vec<NodeId>,
    loss_time: Duration,
    /// When the streams were last unable to move.
    blocked_time: Duration,
}

impl Arrival {
    pub fn new(now: Duration, epoch: u64, routers: Vec<NodeId>) -> Self {
        Self { epoch, routers, loss_time: now, blocked_time: now }
    }

    /// Returns `false` once the streams have had the time to reach their new chain, or their leases have expired.
    pub fn advance_time(&mut self, step: &mut Step, health: &mut Health, is_chain_linked: bool) -> bool {
        for router in &self.routers {
            health.request_report(step, *router, Timer::InterruptedReportAge.get_duration());
        }
        let awaits_router = step.now < self.loss_time + Timer::MaxGrace
            && self.routers.iter().any(|router| health.is_silent(step.now, router));
        if awaits_router || !is_chain_linked {
            self.blocked_time = step.now;
        }
        step.now < self.blocked_time + Timer::StreamMoveTimeout
    }
}
