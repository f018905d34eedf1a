//! Fault injection under load.
//!
//! A [`Harness`] runs a cluster under chat traffic and records a [`History`]: every request, every status that any
//! node reported, and every outage. [`check_history`] tests the record against the five promises. A campaign draws
//! faults at random; a [`Case`] is one scripted scenario with limits of its own.

mod campaign;
mod cases;
mod changes;
mod checker;
mod disk;
mod fleets;
mod harness;
mod history;
mod injection;
mod model_changes;
mod observer;
mod slots;
mod verdict;

pub use campaign::{CampaignOptions, run_campaign};
pub use cases::Case;
pub use checker::{Promise, Violation, check_history};
pub use disk::{Disk, copy_directory};
pub use disk::{list_page_files, list_shard_files};
pub use fleets::Topology;
pub use harness::{Harness, HarnessOptions};
pub use history::{Checkpoint, History, Recorder};
pub use injection::FaultKind;
pub use observer::{observe_node, observe_reachability};
pub use verdict::Verdict;
