//! Since when each chain has been broken. Every node tracks this, so that a new leader continues its predecessor's wait.

use crate::state::State;
use layerpool_types::{ChainId, ChainPhase};
use std::{collections::BTreeMap, time::Duration};

#[derive(Default)]
pub struct Outages(BTreeMap<ChainId, Duration>);

impl Outages {
    pub fn record_state(&mut self, now: Duration, committed: &State) {
        let statuses = committed.statuses.iter_rows();
        let broken = statuses.filter(|(_, status)| status.is_broken && status.phase == ChainPhase::Active);
        self.0 = broken.map(|(id, _)| (id, self.find_start_time(&id).unwrap_or(now))).collect();
    }

    pub fn find_start_time(&self, chain: &ChainId) -> Option<Duration> {
        self.0.get(chain).copied()
    }
}
