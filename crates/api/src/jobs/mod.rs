//! Work that outlasts its client: background responses, files and batches.
//!
//! Every node authenticates its clients and passes their requests to the store's primary (`relay`). The primary answers them
//! (`host`), and runs each active job as ordinary requests (`runner`).

mod batch_lines;
mod batch_runner;
mod batches;
mod event_stream;
mod files;
mod host;
mod job;
mod listing;
mod relay;
mod response_runner;
mod responses;
mod runner;
mod upload;

pub use host::start_service;
pub use relay::{build_router, submit_response};
