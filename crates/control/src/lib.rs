//! The control plane: a few voters commit numbered plans, and every node learns them.
//!
//! `node` is the state machine without I/O, and `driver` runs it. This crate knows nothing about tokens.

mod access;
mod added_models;
mod chain_status;
mod cluster_clock;
mod commands;
mod consensus;
mod coordinator;
mod deployment;
mod deployment_view;
mod distribution;
mod driver;
mod fragments;
#[cfg(any(test, fuzzing))]
pub mod fuzzing;
mod members;
mod merge;
mod message;
mod network;
mod node;
mod removal_copies;
mod reporter;
mod retained_models;
mod retired_chains;
mod selection;
mod shared_prompts;
#[cfg(any(test, fuzzing))]
#[cfg_attr(not(test), allow(dead_code, reason = "the fuzz target only forms a cluster"))]
mod simulation;
mod standby_set;
mod state;
mod storage;
mod table;
mod view;
pub mod worker;

pub use access::{AccessView, Link};
pub use added_models::{AddedModel, AddedModelView};
pub use deployment_view::DeploymentView;
pub use driver::is_planner_thread;
pub use layerpool_planner::Workload;
pub use retained_models::RetainedModel;
pub use retired_chains::ChainSummary;
pub use selection::{DraftSelection, ModelSelection, ModelState, Revision, SelectedSource, SelectionChange};
pub use standby_set::StandbySetView;
pub use storage::{ReleasedAccess, StorageError, UnstoredState, migrate_state};
pub use view::*;

use commands::Request;
use consensus::DurableState;
use driver::{Driver, ReplySender};
use layerpool_membership::Membership;
use layerpool_transport::{Admission, ClusterSecret, Identity, Transport};
use layerpool_types::{ClusterId, NodeId, WorkerReport};
use node::ControlNode;
use std::{
    path::{Path, PathBuf},
    sync::Arc,
};
use storage::Storage;
use tokio::sync::{mpsc, oneshot, watch};

const REQUEST_QUEUE_LENGTH: usize = 16;

/// The contents of `control.redb`. A node reads them before it listens, since they say whom it must refuse.
pub struct StoredState {
    storage: Storage,
    durable: DurableState,
    /// This process has created the cluster, so the state is known to be current.
    pub is_new_cluster: bool,
}

impl StoredState {
    /// Prepares `data_directory`, which belongs to no cluster yet, for `cluster_id`. Any state that does not name that
    /// cluster is renamed. With `is_creator`, this node becomes the only voter.
    pub fn enter_cluster(data_directory: &Path, cluster_id: ClusterId, is_creator: bool) -> Result<(), ControlError> {
        let mut storage = Storage::new(data_directory, cluster_id);
        let mut prepare_file = || {
            storage.rename_unless_owned()?;
            if is_creator {
                let identity = Identity::load_or_create(data_directory).map_err(redb::Error::from)?;
                storage.save_state(&DurableState::create_cluster(identity.get_node_id()))?;
            }
            Ok(())
        };
        prepare_file().map_err(|error| ControlError::Storage { path: storage.get_path().to_owned(), error })
    }

    /// Loads the state that `node` has stored for `cluster_id`. Another cluster's file is renamed. If there is no state,
    /// the members supply it; or, with `is_only_member`, `node` becomes the only voter of a new one.
    pub fn load_or_create(
        data_directory: &Path,
        cluster_id: ClusterId,
        node: NodeId,
        is_only_member: bool,
    ) -> Result<Self, ControlError> {
        let mut storage = Storage::new(data_directory, cluster_id);
        let path = storage.get_path().to_owned();
        let attach_path = |error| ControlError::Storage { path: path.clone(), error };
        let mut durable = storage.load_state().map_err(attach_path)?.unwrap_or_default();
        if durable.accepted.version.index == 0 && is_only_member {
            durable = DurableState { unmerged: durable.unmerged, ..DurableState::create_cluster(node) };
            storage.save_state(&durable).map_err(attach_path)?;
        }
        Ok(Self { storage, durable, is_new_cluster: false })
    }

    pub fn is_empty(&self) -> bool {
        self.durable.accepted.version.index == 0
    }

    /// `secret` applies unless the state holds a rotated one.
    pub fn build_admission(&self, secret: ClusterSecret) -> Admission {
        self.durable.build_enforced_state().build_admission(secret)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ControlError {
    /// Retrying the same command cannot help.
    #[error("{0}")]
    Refused(String),
    /// Retrying later can help.
    #[error("{0}")]
    Unavailable(String),
    #[error("cannot use {}: {error}", path.display())]
    Storage { path: PathBuf, error: StorageError },
}

/// A handle to this node's control plane, which stops when the last clone is dropped.
#[derive(Clone)]
pub struct Control {
    view: watch::Receiver<Arc<ControlView>>,
    requests: mpsc::Sender<(Request, ReplySender)>,
}

impl Control {
    /// Must be called inside a tokio runtime. `join_secret` is the data directory's, and with `is_secret_new` this
    /// start has changed it. On return, the view is that of `stored`.
    pub fn start_service(
        transport: Transport,
        membership: Membership,
        stored: StoredState,
        (join_secret, is_secret_new): (ClusterSecret, bool),
        reports: watch::Receiver<WorkerReport>,
    ) -> Self {
        let mut node = ControlNode::new(transport.get_node_id(), stored.durable, stored.is_new_cluster, rand::random());
        node.set_join_secret(join_secret, is_secret_new);
        let mut driver = Driver::new(node, transport, membership, stored.storage);
        driver.advance_node();
        let (requests, receiver) = mpsc::channel(REQUEST_QUEUE_LENGTH);
        let view = driver.watch_view();
        tokio::spawn(driver.run_node(reports, receiver));
        Self { view, requests }
    }

    pub fn watch_view(&self) -> watch::Receiver<Arc<ControlView>> {
        self.view.clone()
    }

    /// Returns once the view holds every commit that precedes this call.
    pub async fn synchronize_view(&self) -> Result<(), ControlError> {
        self.submit_request(Request::Synchronize).await
    }

    /// Returns once the view shows `change`. While a requested selection does not fit, the current chains keep serving.
    pub async fn change_selection(&self, change: SelectionChange) -> Result<(), ControlError> {
        self.submit_request(Request::ChangeSelection(change)).await
    }

    /// Revokes `node`, and rotates the cluster's secret unless `node` is this one.
    pub async fn remove_node(&self, node: NodeId) -> Result<(), ControlError> {
        self.submit_request(Request::RemoveNode(node)).await
    }

    /// Like `remove_node`, for a caller that relies on the other members. Refused unless the committed state has this
    /// `ControlView::removal_key`.
    pub async fn remove_checked_node(&self, node: NodeId, key: u64) -> Result<(), ControlError> {
        self.submit_request(Request::RemoveCheckedNode(node, key)).await
    }

    /// Returns once two remaining members, or the only one, have synced this node's committed removal.
    pub async fn wait_for_removal_copy(&self) -> Result<(), ControlError> {
        self.submit_request(Request::AwaitRemovalCopy).await
    }

    /// Has `peers` store this node's departure, which they enforce and send to the next leader. Fails if none does.
    pub async fn announce_departure(&self, peers: Vec<NodeId>) -> Result<(), ControlError> {
        self.submit_request(Request::AnnounceDeparture(peers)).await
    }

    /// Makes this node the only voter of a new generation. Refused while a leader is alive.
    pub async fn recover_quorum(&self) -> Result<(), ControlError> {
        self.submit_request(Request::Recover).await
    }

    async fn submit_request(&self, request: Request) -> Result<(), ControlError> {
        let (reply, result) = oneshot::channel();
        // A failed send drops `reply`, which the next line reports.
        let _ = self.requests.send((request, reply)).await;
        result.await.unwrap_or_else(|_| Err(ControlError::Unavailable("the node is shutting down".into())))
    }
}
