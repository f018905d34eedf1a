//! State exchange over a reliable stream: digests, then versions of the differing buckets, then differing records.
//!
//! It runs only when the checksums on pings show that two member lists differ, so an idle cluster exchanges nothing.

use super::table::{BUCKET_COUNT, IdPrefix, Record, Stamp, get_bucket, get_prefix};
use super::{Output, Swim};
use crate::Beacon;
use layerpool_types::NodeId;
use rand::seq::{IndexedRandom, SliceRandom};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};

const SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// A rumor in flight also makes checksums differ, so one difference starts no exchange.
const MISMATCH_THRESHOLD: u32 = 2;
/// An exchange that brings this many records suggests that more are missing, and schedules another.
const PRODUCTIVE_RECORD_COUNT: usize = 8;
/// Joiners all contact the same few nodes. Each takes this many records there, and the rest from other members.
const FIRST_CONTACT_RECORD_COUNT: usize = 48;
const MAX_RECORD_COUNT: usize = 4096;

/// The two sides pass each message to [`Swim::handle_sync`] and send back what it returns, until that is `None`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncMessage {
    beacon: Beacon,
    step: SyncStep,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum SyncStep {
    Digest {
        bucket_hashes: Vec<u32>,
    },
    /// Bit `i` of `bucket_mask` is set if bucket `i` differs. `stamps` covers those buckets, in id order.
    Versions {
        bucket_mask: u128,
        stamps: Vec<(IdPrefix, Stamp)>,
    },
    Records {
        records: Vec<Arc<Record>>,
        requested: Vec<IdPrefix>,
    },
}

const _: () = assert!(BUCKET_COUNT <= u128::BITS as usize);

#[derive(Default)]
pub(super) struct SyncSchedule {
    mismatch_count: u32,
    earliest_time: Duration,
    is_due: bool,
}

impl SyncSchedule {
    pub fn get_deadline(&self) -> Option<Duration> {
        self.is_due.then_some(self.earliest_time)
    }
}

impl Swim {
    /// The first message of a state exchange.
    pub fn start_sync(&self) -> SyncMessage {
        let bucket_hashes = self.table.get_bucket_hashes().to_vec();
        SyncMessage { beacon: self.beacon, step: SyncStep::Digest { bucket_hashes } }
    }

    /// Returns the reply to `peer`, if any. An exchange has at most four messages.
    pub fn handle_sync(&mut self, now: Duration, peer: NodeId, message: SyncMessage) -> Option<SyncMessage> {
        self.set_beacon(message.beacon);
        let step = match message.step {
            SyncStep::Digest { bucket_hashes } => {
                let pairs = self.table.get_bucket_hashes().iter().zip(bucket_hashes).enumerate();
                let bucket_mask = pairs.map(|(bucket, (local, remote))| u128::from(*local != remote) << bucket).sum();
                let records = self.list_bucket_records(bucket_mask);
                let stamps = records.map(|record| (get_prefix(record.node), record.get_stamp())).collect();
                SyncStep::Versions { bucket_mask, stamps }
            }
            SyncStep::Versions { bucket_mask, stamps } => self.compare_versions(now, peer, bucket_mask, &stamps),
            SyncStep::Records { records, requested } => {
                // What the peer says about itself is probably news to everyone.
                let is_merged = |record: &Arc<Record>| self.merge_record(now, record.clone(), record.node == peer);
                if records.into_iter().filter(is_merged).count() >= PRODUCTIVE_RECORD_COUNT {
                    self.sync_schedule.is_due = true;
                }
                if requested.is_empty() {
                    return None;
                }
                let records =
                    requested.into_iter().take(MAX_RECORD_COUNT).filter_map(|prefix| self.table.find_by_prefix(prefix));
                SyncStep::Records { records: records.cloned().collect(), requested: Vec::new() }
            }
        };
        Some(SyncMessage { beacon: self.beacon, step })
    }

    fn list_bucket_records(&self, bucket_mask: u128) -> impl Iterator<Item = &Arc<Record>> {
        self.table.list_records().filter(move |record| bucket_mask >> get_bucket(record.node) & 1 == 1)
    }

    fn compare_versions(
        &mut self,
        now: Duration,
        peer: NodeId,
        bucket_mask: u128,
        stamps: &[(IdPrefix, Stamp)],
    ) -> SyncStep {
        if let Some(&(_, stamp)) = stamps.iter().find(|(prefix, _)| *prefix == get_prefix(self.local.node)) {
            self.refute_stamp(now, stamp);
        }
        let (mut records, mut requested) = (Vec::new(), Vec::new());
        let mut remote = stamps.iter().peekable();
        for record in self.list_bucket_records(bucket_mask) {
            let local_prefix = get_prefix(record.node);
            requested
                .extend(std::iter::from_fn(|| remote.next_if(|entry| entry.0 < local_prefix)).map(|entry| entry.0));
            match remote.next_if(|entry| entry.0 == local_prefix).map(|entry| entry.1).cmp(&Some(record.get_stamp())) {
                std::cmp::Ordering::Less => records.push(record.clone()),
                std::cmp::Ordering::Greater => requested.push(local_prefix),
                std::cmp::Ordering::Equal => {}
            }
        }
        requested.extend(remote.map(|entry| entry.0));
        if self.count_live() == 1 && requested.len() > FIRST_CONTACT_RECORD_COUNT {
            requested.shuffle(&mut self.rng);
            requested.truncate(FIRST_CONTACT_RECORD_COUNT);
            requested.push(get_prefix(peer));
        }
        records.truncate(MAX_RECORD_COUNT);
        requested.truncate(MAX_RECORD_COUNT);
        SyncStep::Records { records, requested }
    }

    /// Called for each answer to a ping.
    pub(super) fn compare_checksum(&mut self, now: Duration, peer: NodeId, checksum: u32) {
        let schedule = &mut self.sync_schedule;
        schedule.mismatch_count =
            if checksum == self.table.compute_checksum() { 0 } else { schedule.mismatch_count + 1 };
        let is_alone = self.table.count_live() == 1;
        if (schedule.mismatch_count >= MISMATCH_THRESHOLD || is_alone) && now >= schedule.earliest_time {
            self.request_sync(now, peer);
        }
    }

    pub(super) fn run_sync_schedule(&mut self, now: Duration) {
        if self.sync_schedule.is_due && now >= self.sync_schedule.earliest_time {
            self.sync_schedule.is_due = false;
            self.refresh_neighbors();
            if let Some(&peer) = self.neighbors.list_nodes().choose(&mut self.rng) {
                self.request_sync(now, peer);
            }
        }
    }

    fn request_sync(&mut self, now: Duration, peer: NodeId) {
        self.sync_schedule = SyncSchedule { mismatch_count: 0, earliest_time: now + SYNC_INTERVAL, is_due: false };
        self.outputs.push_back(Output::Sync(peer));
    }
}
