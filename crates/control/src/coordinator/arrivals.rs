//! Streams that have lost their chain, and have no lease on the next one until their router has moved them.
//!
//! Until then, the leader counts them as streams of that chain. Otherwise a repair could choose a standby that their plan
//! does not list, or an optional change could replace the only chain that it does list.

use super::{Step, timer::Timer};
use crate::deployment::MovingStreams;
use std::time::Duration;

pub(super) struct Arrival {
    pub streams: MovingStreams,
    /// The chain has taken the place of their former one. Otherwise it is only one of those that they may choose.
    pub is_expected: bool,
    /// When the streams were last unable to move.
    blocked_time: Duration,
}

impl Arrival {
    pub fn new(now: Duration, streams: MovingStreams, is_expected: bool) -> Self {
        Self { streams, is_expected, blocked_time: now }
    }

    /// Returns `false` once the streams have had the time to reach their new chain, or their leases have expired.
    pub fn advance_time(&mut self, step: &mut Step, is_chain_linked: bool) -> bool {
        let MovingStreams { routers, loss_ms, .. } = &self.streams;
        for router in routers {
            step.request_report(*router, Timer::InterruptedReportAge.get_duration());
        }
        let awaits_router = step.get_age(*loss_ms) < Timer::MaxGrace.get_duration()
            && routers.iter().any(|router| step.is_silent(router));
        if awaits_router || !is_chain_linked {
            self.blocked_time = step.now;
        }
        step.now < self.blocked_time + Timer::StreamMoveTimeout
    }
}
