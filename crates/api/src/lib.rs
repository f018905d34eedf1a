//! The OpenAI protocol, cluster status and the dashboard.
//!
//! [`start_api`] serves a [`Backend`]: a cluster node, or the single-machine reference. Only this crate knows
//! OpenAI's JSON; a backend sees token ids.

mod access;
mod activity;
mod admin;
mod backend;
mod caller;
mod dashboard;
mod error;
mod files;
mod intake;
mod markdown;
mod metrics;
mod openai;
mod routes;
mod server;
mod status;

pub use admin::*;
pub use async_trait::async_trait;
pub use backend::*;
pub use files::{ADDRESS_FILE_NAME, ADMIN_KEY_FILE_NAME};
pub use server::{ApiServer, start_api};
pub use status::*;

pub fn get_unix_seconds() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
