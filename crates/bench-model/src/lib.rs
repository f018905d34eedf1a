//! The models of the chat benchmark. Random weights cannot be drafted, so a small real model is enlarged to a large
//! one's cost without a change of its function. See `journal/chat-benchmark.md`.

mod acceptance;
mod conversion;
mod replay;
#[cfg(test)]
mod tests;

pub use acceptance::{compute_acceptance, measure_outcomes, read_answers};
pub use conversion::convert_checkpoint;
pub use replay::build_replay;
