//! Decodes the images and documents of requests. A small file can make a decoder use any amount of time or memory, so
//! each is read by a child process that has limits. Results are equal on every CPU.

mod decoder;
mod document;
mod orientation;
mod pdf;
mod resample;
#[cfg(test)]
mod tests;
mod tiling;
mod worker;

pub use decoder::PIXEL_VERSION;
pub use document::{describe_false_pdf, normalize_text};
pub use tiling::TilePlan;
pub use worker::{MEDIA_WORKER_COMMAND, MediaWorker, enable_media_workers, run_media_worker};

#[derive(Clone, Debug, thiserror::Error)]
pub enum MediaError {
    /// The file is damaged, has an unsupported format or exceeds a limit.
    #[error("{0}")]
    Invalid(String),
    /// A higher `MediaWorker::heap_limit_bytes` can help.
    #[error("decoding the file needs more than {} MiB of memory", .0 >> 20)]
    HeapLimit(usize),
    /// A faster machine can help.
    #[error("decoding the file needs more than {0:?} of CPU time")]
    CpuLimit(std::time::Duration),
    /// Retrying later can help.
    #[error("a worker process for the file has failed: {0}")]
    WorkerUnavailable(String),
}
