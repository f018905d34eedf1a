//! The verified shard cache and shard transfer. This crate knows no plans.
//!
//! [`Store`] is the disk: shards named by content hash, and the user's model file as a read-only source.
//! [`ShardExchange`] moves shards between stores. Whoever consumes bytes verifies them against the manifest, so a
//! sender needs no trust and a corrupt disk costs only a new download.

mod budget;
mod copies;
mod directory_scan;
mod download;
mod error;
mod eviction;
mod exchange;
mod partial;
mod peer_history;
mod protocol;
mod ranges;
mod remote_read;
mod removal;
mod slice_download;
mod slice_join;
mod slice_source;
mod slices;
mod sources;
mod store;
mod swarm;
mod upload;
mod verify;

pub use budget::{DiskBudget, DiskCache};
pub use copies::Departure;
pub use error::StoreError;
pub use exchange::{PeerDirectory, Priority, ShardExchange};
pub use ranges::ShareRanges;
pub use slices::SliceRequest;
pub use sources::{SourceCoverage, SourceHandle};
pub use store::{Holdings, Store};
