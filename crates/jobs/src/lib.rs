//! The replicated store of work that outlasts its client. It knows neither HTTP nor what a record means.
//!
//! The Raft leader is the **primary**: it alone writes records, and runs their jobs. The voters, and other members up to
//! three in all, are its **replicas**. Raft's log holds no record, and contributes only the leader and its term.

mod content;
mod disk;
mod members;
mod primary;
mod record;
mod replica;
mod service;
mod store;

pub use content::{Content, ContentWriter, MAX_PART_BYTES, Part};
pub use disk::{Disk, PartLease};
pub use members::{Leadership, MemberFacts, ReplicaSet};
pub use primary::{Command, Primary};
pub use record::{Rank, Record, Term, Version};
pub use service::{ClusterView, JobService};
pub use store::{JobStore, StoreError};
