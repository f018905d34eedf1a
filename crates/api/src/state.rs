//! The state that all listeners and handlers share.

use crate::activity::Activity;
use crate::attachments::FileReader;
use crate::body_queue::{BodyQueues, FairSemaphore};
use crate::capacity::Capacity;
use crate::files::ApiFiles;
use crate::grammar_queue::GrammarQueue;
use crate::item_cache::ItemCache;
use crate::listener::ConnectionTable;
use crate::{AccessPolicy, AdminError, Backend, Cluster, OpenRequests};
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

pub struct ApiState {
    pub backend: Arc<dyn Backend>,
    pub cluster: Option<Arc<dyn Cluster>>,
    pub policy: watch::Receiver<AccessPolicy>,
    pub admin_key: String,
    /// The key of this node's share link, and of `--api-listen` on a network address.
    pub chat_key: Mutex<String>,
    pub activity: Arc<Activity>,
    /// Holds the output items of all listeners.
    pub item_cache: ItemCache,
    pub chat_answers: crate::jobs::ChatAnswers,
    pub open_requests: Arc<OpenRequests>,
    pub capacity: Capacity,
    pub body_queues: BodyQueues,
    /// Limits the overflow requests that have a connection to their model.
    pub overflow_permits: FairSemaphore,
    pub file_reader: Arc<FileReader>,
    pub grammar_queue: Arc<GrammarQueue>,
    pub connections: Arc<ConnectionTable>,
    pub shutdown: CancellationToken,
    pub files: ApiFiles,
}

impl ApiState {
    pub fn get_cluster(&self) -> Result<&dyn Cluster, AdminError> {
        self.cluster.as_deref().ok_or_else(|| AdminError::Refused("only a cluster has keys and links".to_owned()))
    }

    pub fn get_chat_key(&self) -> String {
        self.chat_key.lock().clone()
    }
}
