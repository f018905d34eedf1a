//! The time that a stage spends on speculative works, by their verdict.

use crate::ring::frame::{Verdict, WorkId};
use std::{collections::BTreeMap, time::Duration};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct SpeculativeTimes {
    pub accepted: Duration,
    pub dropped: Duration,
}

#[derive(Default)]
pub struct SpeculativeTimeTable {
    /// By slot and work. A verdict usually comes after its work has left the stage.
    pub unresolved: BTreeMap<(u32, WorkId), Duration>,
    pub resolved: SpeculativeTimes,
}

impl SpeculativeTimeTable {
    pub fn apply_verdict(&mut self, Verdict { slot, next_id, .. }: Verdict) {
        while let Some((&key @ (_, id), &duration)) =
            self.unresolved.range((slot, WorkId::default())..=(slot, next_id)).next()
        {
            self.unresolved.remove(&key);
            *if id.branch == next_id.branch { &mut self.resolved.accepted } else { &mut self.resolved.dropped } +=
                duration;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn verdicts_divide_the_time_of_their_slot() {
        let mut table = SpeculativeTimeTable::default();
        for (slot, sequence, seconds) in [(0, 1, 1), (0, 2, 2), (0, 3, 4), (1, 1, 8)] {
            table.unresolved.insert((slot, WorkId { branch: 1, sequence }), Duration::from_secs(seconds));
        }
        for (branch, sequence) in [(1, 1), (2, 0)] {
            table.apply_verdict(Verdict { slot: 0, next_id: WorkId { branch, sequence }, surprisal: 0.0 });
        }
        assert_eq!((table.resolved.accepted.as_secs(), table.resolved.dropped.as_secs()), (1, 6));
    }
}
