//! Whether running sessions lack pages in a store. Performs no I/O.
//!
//! A session's pages count as used at its start, each a little earlier than its parent. So the time of use of a new page
//! bounds those of all pages of its session, and a lost page with an earlier time belongs to a session that has ended.

use std::{
    collections::VecDeque,
    time::{Duration, Instant, SystemTime},
};

/// A session counts as running if it has computed a page or a segment this long before the latest one, or later.
const ACTIVITY_PERIOD: Duration = Duration::from_secs(5);
/// The times of one session's pages vary with their delay in the chain and on the link.
const TIME_TOLERANCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Losses {
    /// When pages were computed, and their times of use. Both ascend.
    computed_pages: VecDeque<(Instant, SystemTime)>,
    /// The pages that this node's stages could not store.
    pub refused: Loss,
    pub evicted: Loss,
    /// The latest time of use of a page that was not copied.
    skipped_time: Option<SystemTime>,
}

#[derive(Default)]
pub(crate) struct Loss {
    latest_time: Option<SystemTime>,
    byte_count: u64,
}

impl Loss {
    pub fn record_page(&mut self, byte_count: u64, used_at: SystemTime) {
        (self.latest_time, self.byte_count) = (self.latest_time.max(Some(used_at)), self.byte_count + byte_count);
    }
}

impl Losses {
    /// A stage, on this node or on a source, has just computed a page.
    pub fn record_computed_page(&mut self, used_at: SystemTime, now: Instant) {
        while self.computed_pages.pop_back_if(|(_, other)| *other >= used_at).is_some() {}
        while self.computed_pages.pop_front_if(|(time, _)| now - *time > ACTIVITY_PERIOD).is_some() {}
        self.computed_pages.push_back((now, used_at));
    }

    pub fn record_skipped_page(&mut self, used_at: SystemTime) {
        self.skipped_time = self.skipped_time.max(Some(used_at));
    }

    /// The bytes that running sessions may lack. The `skipped_bytes` of copies also count before any session has run.
    pub fn count_missing_bytes(&mut self, skipped_bytes: u64) -> u64 {
        let Some(&(_, oldest_time)) = self.computed_pages.front() else { return skipped_bytes };
        let is_needed = |time: Option<SystemTime>| time.is_some_and(|time| time + TIME_TOLERANCE >= oldest_time);
        for loss in [&mut self.refused, &mut self.evicted] {
            if !is_needed(loss.latest_time) {
                *loss = Loss::default();
            }
        }
        self.refused.byte_count + self.evicted.byte_count + if is_needed(self.skipped_time) { skipped_bytes } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lost_pages_count_until_their_session_has_ended() {
        let (mut losses, start_time) = (Losses::default(), Instant::now());
        let get_time = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        losses.record_skipped_page(get_time(50));
        assert_eq!(losses.count_missing_bytes(1), 1);
        losses.evicted.record_page(10, get_time(100));
        losses.refused.record_page(100, get_time(200));
        // The sessions that began at 100 s and at 200 s end in turn.
        for (seconds, session_seconds, expected) in [(0, 100, 110), (4, 200, 110), (8, 200, 100), (60, 300, 0)] {
            losses.record_computed_page(get_time(session_seconds), start_time + Duration::from_secs(seconds));
            assert_eq!(losses.count_missing_bytes(1), expected, "after {seconds} s");
        }
    }
}
