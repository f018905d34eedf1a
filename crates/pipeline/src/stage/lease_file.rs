//! Keeps a node's leases while their stage is not loaded, and across a restart of the process.
//!
//! The file is not synced, and a damaged one counts as empty: other stages and reconnecting routers restore its content.

use super::leases::Leases;
use layerpool_types::ChainId;
use std::{
    collections::BTreeMap,
    path::PathBuf,
    time::{Duration, Instant},
};
use tokio::sync::watch;

const MIN_WRITE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct StoredLeases {
    pub leases: Leases,
    /// When a stage last held them, or else the start of this process.
    pub update_time: Instant,
}

/// Has no entry for a chain without leases.
pub struct LeaseFile(watch::Sender<BTreeMap<ChainId, StoredLeases>>);

impl LeaseFile {
    /// Reads `path`, and rewrites it after each change.
    pub fn start_writer(path: PathBuf) -> Self {
        let entries: Vec<(ChainId, Leases)> =
            postcard::from_bytes(&std::fs::read(&path).unwrap_or_default()).unwrap_or_default();
        let update_time = Instant::now();
        let entries = entries.into_iter().map(|(chain, leases)| (chain, StoredLeases { leases, update_time }));
        let (sender, mut receiver) = watch::channel(BTreeMap::from_iter(entries));
        tokio::spawn(async move {
            while receiver.changed().await.is_ok() {
                let entries = receiver.borrow_and_update().clone();
                let entries = Vec::from_iter(entries.into_iter().map(|(chain, stored)| (chain, stored.leases)));
                let bytes = postcard::to_stdvec(&entries).expect("plain data always serializes");
                if let Err(error) = tokio::fs::write(&path, bytes).await {
                    tracing::debug!("cannot write {}: {error}", path.display());
                }
                tokio::time::sleep(MIN_WRITE_INTERVAL).await;
            }
        });
        Self(sender)
    }

    pub fn get_leases(&self, chain: ChainId) -> Option<StoredLeases> {
        self.0.borrow().get(&chain).cloned()
    }

    pub fn set_leases(&self, chain: ChainId, leases: Leases) {
        if leases.is_empty() {
            return self.retain_chains(|other| other != chain);
        }
        self.0.send_modify(|entries| _ = entries.insert(chain, StoredLeases { leases, update_time: Instant::now() }));
    }

    /// Call this when a stage of `chain` stops.
    pub fn renew_leases(&self, chain: ChainId) {
        if let Some(stored) = self.get_leases(chain) {
            self.set_leases(chain, stored.leases);
        }
    }

    pub fn retain_chains(&self, is_kept: impl Fn(ChainId) -> bool) {
        self.0.send_if_modified(|entries| entries.extract_if(.., |chain, _| !is_kept(*chain)).count() > 0);
    }
}
