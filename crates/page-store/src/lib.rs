//! Encrypted KV pages on disk, and their transfer between nodes. This crate knows neither plans nor a page's layout.
//!
//! A page consists of numbered sections of one size, of which a node may have any.
//!
//! [`PageStore`] is the disk. [`PageService`] runs it on low-priority threads, and copies pages between stores. Only
//! the holder of a [`PageKey`] can decrypt a page, which also verifies it. Every page can be recomputed, so any
//! failure is a miss and never an error.

mod file;
mod index;
mod key;
mod losses;
mod protocol;
mod reader;
mod replication;
mod segments;
mod server;
mod service;
mod store;

pub use key::{PageFormat, PageKey};
pub use losses::MissingBytes;
pub use reader::{PageBatch, PageReader};
pub use replication::{CopyPurpose, PageSources};
pub use segments::SegmentLocations;
pub use service::{ChainLocation, ChainLocator, LinkEstimator, PageService, QueuedWrite};
pub use store::{EXPIRY_DURATION, PageStore, WriteStamp};
