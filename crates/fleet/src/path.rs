//! The estimates that measurement would give for a fleet's links.

use crate::{Fleet, Link};
use layerpool_types::LinkEstimate;

/// The round trip through two network stacks and an idle switch.
pub const BASE_ROUND_TRIP_MICROSECONDS: u32 = 150;

const IDEAL_PATH: LinkEstimate = LinkEstimate {
    bits_per_second: u64::MAX,
    round_trip_microseconds: BASE_ROUND_TRIP_MICROSECONDS,
    spread_microseconds: 0,
    was_wired: false,
    loss_per_million: 0,
};

#[derive(Clone, Copy)]
enum Direction {
    Upload,
    Download,
}

impl Fleet {
    /// The (upload, download) estimates of the fastest link of the machine at `machine_index`.
    pub fn estimate_access_link(&self, machine_index: usize) -> (LinkEstimate, LinkEstimate) {
        let link = self.get_fastest_link(machine_index);
        (self.extend_path(IDEAL_PATH, link, Direction::Upload), self.extend_path(IDEAL_PATH, link, Direction::Download))
    }

    /// The estimate from the machine at `source_index` to another one, through every uplink between them.
    pub fn estimate_path(&self, source_index: usize, destination_index: usize) -> LinkEstimate {
        let mut ascending = self.get_fastest_link(source_index);
        let mut descending = self.get_fastest_link(destination_index);
        let mut path = self.extend_path(IDEAL_PATH, ascending, Direction::Upload);
        path = self.extend_path(path, descending, Direction::Download);
        if ascending.segment_index == descending.segment_index
            && let Some(airtime) = self.segments[ascending.segment_index].airtime_bits_per_second
        {
            // A frame between two stations of one cell crosses the air twice.
            path.bits_per_second = path.bits_per_second.min(airtime / 2);
        }
        // A parent precedes its children, so the later segment is never the common ancestor.
        while ascending.segment_index != descending.segment_index {
            let (link, direction) = match ascending.segment_index > descending.segment_index {
                true => (&mut ascending, Direction::Upload),
                false => (&mut descending, Direction::Download),
            };
            *link = self.segments[link.segment_index].uplink.as_ref().expect("only the first segment has no uplink");
            path = self.extend_path(path, link, direction);
        }
        path
    }

    /// The indexes of the segments from that of the machine at `machine_index` to the first one.
    pub fn list_segment_path(&self, machine_index: usize) -> impl Iterator<Item = usize> {
        let get_parent = |index: &usize| Some(self.segments[*index].uplink?.segment_index);
        std::iter::successors(Some(self.get_fastest_link(machine_index).segment_index), get_parent)
    }

    fn get_fastest_link(&self, machine_index: usize) -> &Link {
        let get_rate = |link: &&Link| self.extend_path(IDEAL_PATH, link, Direction::Upload).bits_per_second;
        self.machines[machine_index].links.iter().max_by_key(get_rate).expect("every machine has a link")
    }

    /// Adds `link` to `path` at its lowest rate and its longest delay.
    fn extend_path(&self, path: LinkEstimate, link: &Link, direction: Direction) -> LinkEstimate {
        let rate = match direction {
            Direction::Upload => link.upload_bits_per_second,
            Direction::Download => link.download_bits_per_second,
        };
        let limits = [link.min_bits_per_second, self.segments[link.segment_index].airtime_bits_per_second];
        let round_trip = 2 * (link.delay_microseconds + link.jitter_microseconds);
        LinkEstimate {
            bits_per_second: limits.into_iter().flatten().fold(path.bits_per_second.min(rate), u64::min),
            round_trip_microseconds: path.round_trip_microseconds.saturating_add(round_trip),
            spread_microseconds: path.spread_microseconds.saturating_add(2 * link.spread_microseconds),
            loss_per_million: (path.loss_per_million + link.loss_per_million).min(1_000_000),
            was_wired: false,
        }
    }
}
