//! The control plane: a few voters commit numbered plans, and every node learns them.

mod view;

pub use view::*;

use layerpool_types::{ContentHash, ModelProfile, NodeId, WorkerReport};
use serde::{Deserialize, Serialize};
use std::{path::PathBuf, sync::Arc};
use tokio::sync::watch;

/// What the cluster is asked to serve.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Workload {
    /// The hash of the model's manifest.
    pub model: ContentHash,
    pub profile: ModelProfile,
    pub session_count: u32,
    pub context_tokens: u32,
}

pub struct ControlOptions {
    /// The node's data directory; the state is kept in `control.redb`.
    pub data_directory: PathBuf,
    /// Whether this process has just created the cluster. Ignored if the directory already holds a state.
    pub is_creator: bool,
    pub reports: watch::Receiver<WorkerReport>,
}

#[derive(Debug, thiserror::Error)]
pub enum ControlError {
    /// Retrying the same command cannot help.
    #[error("{0}")]
    Refused(String),
    /// Retrying later can help.
    #[error("{0}")]
    Unavailable(String),
    #[error("{0}")]
    Storage(String),
}

/// A handle to this node's control plane. `Control::start(transport, membership, options)` creates it.
#[derive(Clone)]
pub struct Control {
    view: watch::Receiver<Arc<ControlView>>,
}

impl Control {
    pub fn watch_view(&self) -> watch::Receiver<Arc<ControlView>> {
        self.view.clone()
    }

    /// Commits `workload` as the requested one. If it does not fit, the current chains keep serving.
    pub async fn set_model(&self, _workload: Workload) -> Result<(), ControlError> {
        todo!()
    }

    /// Revokes `node` and rotates the cluster's secret.
    pub async fn remove_node(&self, _node: NodeId) -> Result<(), ControlError> {
        todo!()
    }

    /// Makes this node the only voter of a new generation. Refused while a leader is alive.
    pub async fn recover(&self) -> Result<(), ControlError> {
        todo!()
    }
}
