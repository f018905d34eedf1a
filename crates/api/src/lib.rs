//! The OpenAI protocol, cluster status and the dashboard.
//!
//! [`start_api`] serves a [`Backend`]: a cluster node, or the single-machine reference.

mod admin;
mod backend;
mod server;
mod status;

pub use admin::*;
pub use async_trait::async_trait;
pub use backend::*;
pub use server::*;
pub use status::*;
