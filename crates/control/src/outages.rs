//! Since when each chain has been broken or draining. Every node tracks this, so that a new leader continues its predecessor's wait.

use crate::{coordinator::compute_early_answer_cutoff, state::State};
use layerpool_types::{ChainId, ChainPhase};
use std::{collections::BTreeMap, time::Duration};

#[derive(Default)]
pub struct Outages {
    start_times: BTreeMap<ChainId, Duration>,
    drain_times: BTreeMap<ChainId, Duration>,
    /// Of the chains that have been reactivated during the current change.
    early_answer_cutoffs: BTreeMap<ChainId, Duration>,
}

impl Outages {
    pub fn record_state(&mut self, now: Duration, committed: &State) {
        let statuses = committed.statuses.iter_rows();
        let broken = statuses.filter(|(_, status)| status.is_broken && status.phase == ChainPhase::Active);
        self.start_times = broken.map(|(id, _)| (id, self.find_start_time(&id).unwrap_or(now))).collect();
        let changing = committed.statuses.iter_rows().filter(|(_, status)| !status.is_target() || status.is_broken);
        let cutoffs = changing.filter_map(|(id, status)| {
            let drain_time = self.find_drain_time(&id).filter(|_| status.phase == ChainPhase::Active);
            Some((id, self.find_early_answer_cutoff(&id).or_else(|| compute_early_answer_cutoff(drain_time?, now))?))
        });
        self.early_answer_cutoffs = cutoffs.collect();
        let draining = committed.statuses.iter_rows().filter(|(_, status)| status.phase == ChainPhase::Draining);
        self.drain_times = draining.map(|(id, _)| (id, self.find_drain_time(&id).unwrap_or(now))).collect();
    }

    pub fn find_start_time(&self, chain: &ChainId) -> Option<Duration> {
        self.start_times.get(chain).copied()
    }

    pub fn find_early_answer_cutoff(&self, chain: &ChainId) -> Option<Duration> {
        self.early_answer_cutoffs.get(chain).copied()
    }

    pub fn find_drain_time(&self, chain: &ChainId) -> Option<Duration> {
        self.drain_times.get(chain).copied()
    }
}
