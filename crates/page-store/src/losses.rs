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
/// No session runs once none has computed a page for this long.
const IDLE_PERIOD: Duration = Duration::from_secs(30);

/// What a takeover of the running sessions may lack in a store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MissingBytes {
    /// Evicted, or refused to this node's stages.
    pub lost_bytes: u64,
    /// Not copied from a source.
    pub skipped_bytes: u64,
}

impl MissingBytes {
    /// To powers of two, so that the values rarely change.
    pub(crate) fn round_up(self) -> Self {
        let [lost_bytes, skipped_bytes] =
            [self.lost_bytes, self.skipped_bytes].map(|count| if count == 0 { 0 } else { count.next_power_of_two() });
        Self { lost_bytes, skipped_bytes }
    }
}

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

    /// The `skipped_bytes` of copies are tried again, so they also count while no session runs.
    pub fn count_missing_bytes(&mut self, skipped_bytes: u64, now: Instant) -> MissingBytes {
        let Some(&(_, oldest_time)) = self.computed_pages.front() else {
            return MissingBytes { lost_bytes: 0, skipped_bytes };
        };
        let is_idle = self.computed_pages.back().is_some_and(|&(time, _)| now - time > IDLE_PERIOD);
        let is_needed = |time: Option<SystemTime>| time.is_some_and(|time| time + TIME_TOLERANCE >= oldest_time);
        for loss in [&mut self.refused, &mut self.evicted] {
            if !is_needed(loss.latest_time) {
                *loss = Loss::default();
            }
        }
        MissingBytes {
            lost_bytes: if is_idle { 0 } else { self.refused.byte_count + self.evicted.byte_count },
            skipped_bytes: if is_needed(self.skipped_time) { skipped_bytes } else { 0 },
        }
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
        assert_eq!(losses.count_missing_bytes(1, start_time).skipped_bytes, 1);
        losses.evicted.record_page(10, get_time(100));
        losses.refused.record_page(100, get_time(200));
        // The sessions that began at 100 s and at 200 s end in turn.
        for (seconds, session_seconds, expected) in [(0, 100, 110), (4, 200, 110), (8, 200, 100), (60, 300, 0)] {
            let now = start_time + Duration::from_secs(seconds);
            losses.record_computed_page(get_time(session_seconds), now);
            assert_eq!(losses.count_missing_bytes(1, now), MissingBytes { lost_bytes: expected, skipped_bytes: 0 });
            assert_eq!(losses.count_missing_bytes(1, now + 2 * IDLE_PERIOD), MissingBytes::default());
        }
    }
}
