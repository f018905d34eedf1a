//! The stage worker, the chain scheduler and request routing.
//!
//! A [`Router`] sends a request to the first stage of one chain. That stage schedules all of the chain's work, which
//! travels around a ring of stages, each run by a [`StageHost`] on its node's [`ComputeThread`].

mod batch_sizing;
mod chain_selection;
mod compute;
mod coordinator;
mod datagram_relay;
mod erasure;
mod executor;
mod fair_queue;
mod frame;
#[cfg(any(test, fuzzing))]
pub mod fuzzing;
mod heartbeat;
mod hop_health;
mod host;
mod link;
mod prefix_cache;
mod prompt_priority;
mod request_server;
mod retry_drafts;
mod router;
mod scheduler;
mod stage;
mod stage_pages;
mod statistics;

pub use compute::ComputeThread;
pub use datagram_relay::HopEstimator;
pub use executor::StageResources;
pub use host::{RunningStage, StageHost, get_page_format};
pub use router::{ResumableChain, Route, Router, RoutingTable};
pub use stage::StageStatus;

/// A chain's decisions, which perform no I/O and read no clock, for callers that run them in virtual time.
pub mod scheduling {
    pub use crate::executor::{Batch, BatchLimits, Job, JobQueue, RowCapacity, Step};
    pub use crate::frame::{Completion, Work};
    pub use crate::scheduler::{Output, RequestId, Scheduler, SchedulerConfig};
}
