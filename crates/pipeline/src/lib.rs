//! The stage worker, the chain scheduler and request routing.
//!
//! A [`Router`] sends a request to the first stage of one chain. That stage schedules all of the chain's work, which
//! travels around a ring of stages, each run by a [`StageHost`] on its node's [`ComputeThread`].

mod draft_model;
mod embeddings;
mod executor;
#[cfg(any(test, fuzzing))]
pub mod fuzzing;
mod ring;
mod routing;
mod scheduler;
mod stage;

pub use draft_model::link::{DraftHost, RunningDrafter};
pub use embeddings::{LoadedEncoder, fetch_embeddings};
pub use executor::StageResources;
pub use executor::compute::ComputeThread;
pub use ring::datagram_relay::HopEstimator;
pub use routing::name_resolver::{NameResolver, fetch_bindings};
pub use routing::router::Router;
pub use routing::table::{ResumableChain, Route, RoutingTable};
pub use scheduler::SchedulerOptions;
pub use stage::host::{RunningStage, StageHost, get_page_format};
pub use stage::protocol::StageStatus;

/// A chain's decisions, which perform no I/O and read no clock, for callers that run them in virtual time.
pub mod scheduling {
    pub use crate::draft_model::{
        DraftCommand,
        scheduler::{DraftScheduler, DraftStep},
    };
    pub use crate::executor::exchange::{ExchangeEvent, Exchanges, Route as ExchangeRoute, RowSums, WorkKey};
    pub use crate::executor::{Batch, BatchLimits, Job, JobQueue, RowCapacity, Step};
    pub use crate::ring::flow_control::{BufferDemand, BufferLimits, BulkQueue, ChunkBuffer};
    pub use crate::ring::frame::{Completion, Verdict, Work};
    pub use crate::scheduler::{Draft, DraftRun, Output, RequestId, Scheduler, SchedulerConfig};
}
