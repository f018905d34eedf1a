//! What happens to the requests when the ring breaks, links again or drains.

use super::{Output, Scheduler, session::ExitReason};
use layerpool_types::{GenerationError, GenerationEvent, WaitReason};
use std::time::Instant;

impl Scheduler {
    /// Returns the waiting requests without output to their routers. The others continue.
    pub fn handle_drain(&mut self) {
        self.fail_unstarted_requests(&GenerationError::Unavailable("the chain is being replaced".into()));
    }

    /// The stages have dropped all work. Requests without output return to their routers, which may find another
    /// chain, and the others wait for `handle_linked`.
    pub fn handle_broken(&mut self, reason: &str) {
        if !std::mem::take(&mut self.is_linked) {
            return;
        }
        self.window_row_count = 0;
        self.outputs.retain(|output| matches!(output, Output::Event(..)));
        for mut session in self.slots.iter_mut().filter_map(Option::take) {
            self.cache.release_table(&mut session.table);
            session.release_snapshots(&mut self.snapshot_cache);
            if session.exit_reason != Some(ExitReason::Ended) {
                self.suspended_requests.push(session.into_waiting());
            }
        }
        self.fail_unstarted_requests(&GenerationError::ChainFailed(reason.into()));
        for waiting in &mut self.suspended_requests {
            self.outputs.extend(waiting.set_wait_reason(WaitReason::StageUnavailable));
        }
    }

    /// `cache_digest` differs from the previous call's if any stage may have lost a confirmed page since then.
    pub fn handle_linked(&mut self, cache_digest: u64, now: Instant) {
        if std::mem::replace(&mut self.is_linked, true) {
            return;
        }
        if std::mem::replace(&mut self.cache_digest, cache_digest) != cache_digest {
            self.cache.evict_idle_pages();
            self.snapshot_cache.evict_idle_snapshots();
        }
        self.admit_requests(now);
        self.advance_sessions(now);
    }

    fn fail_unstarted_requests(&mut self, error: &GenerationError) {
        let suspended = self.suspended_requests.extract_if(.., |waiting| !waiting.has_output());
        for waiting in suspended.chain(std::iter::from_fn(|| self.queue.pop_item())) {
            self.outputs.push_back(Output::Event(waiting.stream.id, GenerationEvent::Failed(error.clone())));
        }
    }
}
