//! Services share one port. Each has its own queues and byte counters.

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicU64, Ordering};
use tokio::sync::mpsc;

/// The order is part of the wire format: insert new variants before `Transport`, which ends `SERVICE_COUNT`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Service {
    Gossip,
    Probe,
    Control,
    Raft,
    Shards,
    ChainLink,
    Requests,
    RequestList,
    Status,
    Pages,
    /// The packets of `tunnel.rs`. Their payload is also counted under the service of its connection.
    Tunnel,
    Leases,
    Embeddings,
    Drafts,
    /// Changes to the options of the cluster's first model.
    StartOptions,
    Jobs,
    /// The challenges and path probes of this crate.
    Transport,
}

impl Service {
    /// Whether its connections need a path's full rate. A probe must measure what the others get.
    pub(crate) fn is_bulk(self) -> bool {
        matches!(self, Self::Probe | Self::Shards | Self::ChainLink | Self::Pages)
    }
}

pub(crate) const SERVICE_COUNT: usize = Service::Transport as usize + 1;

/// Bytes of one service since the process started: whole datagrams, and the payload of connections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TrafficCounts {
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

#[derive(Default)]
pub(crate) struct TrafficCounter {
    sent_bytes: AtomicU64,
    received_bytes: AtomicU64,
}

impl TrafficCounter {
    pub fn add_sent(&self, byte_count: usize) {
        self.sent_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
    }

    pub fn add_received(&self, byte_count: usize) {
        self.received_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
    }

    pub fn get_counts(&self) -> TrafficCounts {
        TrafficCounts {
            sent_bytes: self.sent_bytes.load(Ordering::Relaxed),
            received_bytes: self.received_bytes.load(Ordering::Relaxed),
        }
    }
}

const QUEUE_LENGTH: usize = 1024;

/// A bounded queue that holds what arrives before its service starts to listen.
pub(crate) struct Inbox<T>(Mutex<(mpsc::Sender<T>, Option<mpsc::Receiver<T>>)>);

impl<T> Default for Inbox<T> {
    fn default() -> Self {
        let (sender, receiver) = mpsc::channel(QUEUE_LENGTH);
        Self(Mutex::new((sender, Some(receiver))))
    }
}

impl<T> Inbox<T> {
    /// Drops `item` if the queue is full or its receiver is gone.
    pub fn push_item(&self, item: T) {
        let _ = self.0.lock().0.try_send(item);
    }

    /// A second call closes the receiver of the first.
    pub fn take_receiver(&self) -> mpsc::Receiver<T> {
        let mut state = self.0.lock();
        state.1.take().unwrap_or_else(|| {
            let (sender, receiver) = mpsc::channel(QUEUE_LENGTH);
            state.0 = sender;
            receiver
        })
    }
}
