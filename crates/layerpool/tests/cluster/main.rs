//! Clusters of real processes.
#![cfg(target_os = "linux")]

mod access;
mod architectures;
mod disks;
mod drafts;
mod experts;
mod groups;
mod model_sources;
mod operations;
mod recorded_answers;
mod serving;
mod upgrade;
