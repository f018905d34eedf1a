//! Work that outlasts its client: background responses, files, batches and the chat page's answers.
//!
//! Every node authenticates its clients and passes their requests to the store's primary (`relay`). The primary answers them
//! (`host`), and runs each active job as ordinary requests (`runner`).

mod answer_log;
mod batch_lines;
mod batch_runner;
mod batches;
mod chat_answers;
mod event_stream;
mod files;
mod host;
mod job;
mod listing;
mod relay;
mod response_runner;
mod responses;
mod runner;
mod stored_answers;
mod upload;

pub use chat_answers::{ChatAnswers, find_answer, read_answer_key, start_answer};
pub use host::start_service;
pub use relay::{build_router, submit_response};
