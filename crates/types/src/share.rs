//! The part of each layer that one member of a group computes.

use serde::{Deserialize, Serialize};
use std::fmt;
use std::ops::Range;

/// Parts of a model's shards.
pub type ShareSet = std::collections::BTreeSet<(crate::ShardKey, Share)>;

/// The interval `start..end` of `0..Share::UNIT_COUNT`. The engine maps it to each block's terms, so the members of a
/// group compute every term once if their intervals partition the whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Share {
    pub start: u16,
    pub end: u16,
}

impl Share {
    /// A multiple of every group size up to 10, and of 12, 16, 32, 64 and 128.
    pub const UNIT_COUNT: u16 = 40_320;
    pub const WHOLE: Self = Self { start: 0, end: Self::UNIT_COUNT };

    /// Consecutive shares in proportion to `weights`, which are positive and finite. A tiny weight gives an empty share.
    pub fn divide_whole(weights: &[f64]) -> Vec<Self> {
        let total_weight: f64 = weights.iter().sum();
        let (mut start, mut weight_sum) = (0, 0.0);
        let append_share = |weight: &f64| {
            weight_sum += weight;
            let end = (weight_sum / total_weight * f64::from(Self::UNIT_COUNT)).round() as u16;
            Self { start: std::mem::replace(&mut start, end), end }
        };
        weights.iter().map(append_share).collect()
    }

    /// Whether `shares` are not empty intervals, and cover the whole once, in order.
    pub fn is_partition(shares: impl IntoIterator<Item = Self>) -> bool {
        let append_share = |end, share: Self| (share.start == end && share.end > end).then_some(share.end);
        shares.into_iter().try_fold(0, append_share) == Some(Self::UNIT_COUNT)
    }

    /// The fewest of `holders` whose shares together cover the whole, in order. They may overlap.
    pub fn select_cover<T: Copy>(holders: impl IntoIterator<Item = (T, Self)>) -> Option<Vec<(T, Self)>> {
        let (holders, mut cover, mut end) = (Vec::from_iter(holders), Vec::new(), 0);
        while end < Self::UNIT_COUNT {
            let extending = holders.iter().filter(|(_, share)| (share.start..share.end).contains(&end));
            let holder = *extending.max_by_key(|(_, share)| share.end)?;
            end = holder.1.end;
            cover.push(holder);
        }
        Some(cover)
    }

    pub fn is_whole(self) -> bool {
        self == Self::WHOLE
    }

    /// Whether this is the share of a group's first member, or of a stage without a group.
    pub fn is_first(self) -> bool {
        self.start == 0
    }

    pub fn is_last(self) -> bool {
        self.end == Self::UNIT_COUNT
    }

    /// The share's part of `0..count`. The parts of shares that partition the whole partition `0..count`.
    pub fn select_range(self, count: usize) -> Range<usize> {
        let unit_count = u64::from(Self::UNIT_COUNT);
        let scale_unit = |unit: u16| ((u64::from(unit) * count as u64 + unit_count / 2) / unit_count) as usize;
        scale_unit(self.start)..scale_unit(self.end)
    }

    /// Whether the share has the blocks of `layer` that only one member can compute. Those of consecutive layers
    /// spread over the members in proportion to their shares.
    pub fn has_undivided_block(self, layer: u32) -> bool {
        /// `UNIT_COUNT` divided by the golden ratio.
        const LAYER_STRIDE: u64 = 24_919;
        let unit = (u64::from(layer) * LAYER_STRIDE % u64::from(Self::UNIT_COUNT)) as u16;
        (self.start..self.end).contains(&unit)
    }

    pub fn get_fraction(self) -> f64 {
        f64::from(self.end.saturating_sub(self.start)) / f64::from(Self::UNIT_COUNT)
    }
}

impl Default for Share {
    fn default() -> Self {
        Self::WHOLE
    }
}

impl fmt::Display for Share {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:.0}%", 100.0 * self.get_fraction())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn divided_shares_are_proportional_and_partition_the_whole() {
        let shares = Share::divide_whole(&[1.0, 2.0, 1.0]);
        assert_eq!(Vec::from_iter(shares.iter().map(|share| share.get_fraction())), [0.25, 0.5, 0.25]);
        assert!((1..=64).all(|member_count| Share::is_partition(Share::divide_whole(&vec![0.1; member_count]))));
    }

    #[test]
    fn cover_may_overlap_and_has_no_gap() {
        let [thirds, halves] = [3, 2].map(|member_count| Share::divide_whole(&vec![1.0; member_count]));
        let select_indexes = |shares: &[Share]| {
            Some(Vec::from_iter(
                Share::select_cover(shares.iter().copied().enumerate())?.iter().map(|(index, _)| *index),
            ))
        };
        assert_eq!(select_indexes(&[halves[1], thirds[1], thirds[0]]), Some(vec![2, 1, 0]));
        assert_eq!(select_indexes(&[thirds[0], halves[0], halves[1]]), Some(vec![1, 2]));
        assert_eq!(select_indexes(&[thirds[0], halves[1], thirds[2]]), None);
    }

    #[test]
    fn gap_overlap_and_empty_share_are_no_partition() {
        const END: u16 = Share::UNIT_COUNT;
        let cases: [&[_]; 5] = [&[], &[(0, 9)], &[(0, 9), (10, END)], &[(0, 9), (8, END)], &[(0, 0), (0, END)]];
        for intervals in cases {
            assert!(!Share::is_partition(intervals.iter().map(|&(start, end)| Share { start, end })), "{intervals:?}");
        }
    }
}
