//! Commands that need at most one node.

#[cfg(target_os = "linux")]
mod commands;
#[cfg(target_os = "linux")]
mod data_directory;
mod plan;
#[cfg(target_os = "linux")]
mod service;
mod up_errors;
