//! The client protocols, cluster status and the dashboard.
//!
//! [`start_api`] serves a [`Backend`]: a cluster node, or the single-machine reference. Only this crate knows
//! the protocols' JSON; a backend sees token ids.

mod access;
mod activity;
mod added_models;
mod admin;
mod attachments;
mod backend;
mod body_queue;
mod caller;
mod capacity;
mod cluster;
mod dashboard;
mod draft_status;
mod error;
mod exposure;
mod fair_cache;
mod files;
mod generation;
mod grammar_queue;
mod intake;
mod item_cache;
mod jobs;
mod keep_alive;
mod key_format;
mod key_usage;
mod keys;
mod listener;
mod markdown;
mod metrics;
mod model_description;
mod model_name;
mod open_requests;
mod protocols;
mod request;
mod request_list;
mod routes;
mod server;
mod shared_prompts;
mod sharing;
mod speed;
mod state;
mod status;
mod tls;

pub use added_models::AddedModelStatus;
pub use admin::*;
pub use async_trait::async_trait;
pub use backend::*;
pub use capacity::count_spare_headroom_bytes;
pub use cluster::*;
pub use draft_status::*;
pub use files::{ADDRESS_FILE_NAME, ADMIN_KEY_FILE_NAME, WRITE_TIMEOUT, trim_value};
pub use key_usage::*;
pub use keys::{CreateKeyReply, CreateKeyRequest, KeyListEntry};
pub use layerpool_types::ModelUse;
pub use model_description::ModelDescription;
pub use open_requests::{AdmissionBlock, OpenRequests, PromptProgress, RequestState, RequestSummary};
pub use request_list::{CacheUsage, RequestList, RequestStatus};
pub use server::{ApiServer, start_api, start_cluster_api};
pub use shared_prompts::{
    MAX_SHARED_PROMPT_BYTES, PromptModelStatus, PromptRequests, SharedPrompt, SharedPromptStatus, SharedPrompts,
};
pub use speed::*;
pub use status::*;

pub fn get_unix_seconds() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// The preceding midnight in UTC. With it, a template that prints the time still gives one prefix for the whole day.
fn round_down_to_day(unix_seconds: i64) -> i64 {
    const SECONDS_PER_DAY: i64 = 86_400;
    unix_seconds - unix_seconds % SECONDS_PER_DAY
}
