//! What the API of one node needs from the rest of its cluster: keys, sharing, and the other nodes' requests.

use crate::{AdminError, CacheUsage, OpenRequests, RequestSummary, UsageByKey};
use layerpool_types::{KeyId, LinkListener};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, net::SocketAddr, sync::Arc};
use tokio::sync::watch;

#[async_trait::async_trait]
pub trait Cluster: Send + Sync + 'static {
    fn watch_policy(&self) -> watch::Receiver<AccessPolicy>;

    /// `port` is that of `AccessPolicy::gateway_listen`, once it is open.
    fn publish_gateway_port(&self, port: Option<u16>);

    /// Returns once the key is committed and in the policy.
    async fn add_personal_key(&self, name: &str, id: KeyId) -> Result<(), AdminError>;

    /// Returns once the policy holds every earlier commit.
    async fn synchronize_policy(&self) -> Result<(), AdminError>;

    /// Returns once a link of this node with the key `id` is committed and in the policy, or that key is revoked.
    async fn add_link(&self, id: KeyId, listener: LinkListener) -> Result<(), AdminError>;

    /// Returns once the revocation of `own_id` and of every link is committed and in the policy, with a warning if
    /// only one disk has it.
    async fn revoke_links(&self, own_id: KeyId) -> Result<Option<&'static str>, AdminError>;

    /// The table in which the API records this node's requests.
    fn get_open_requests(&self) -> Arc<OpenRequests>;

    /// The other nodes' requests, by node name. `None` if they cannot be obtained.
    async fn list_peer_requests(&self) -> Option<Vec<(String, Vec<RequestSummary>)>>;

    async fn fetch_cache_usage(&self) -> Option<CacheUsage>;

    async fn fetch_speed_report(&self) -> Option<crate::SpeedReport> {
        None
    }

    /// The totals of all nodes that answer, and whether all have.
    async fn fetch_key_usage(&self) -> (UsageByKey, bool);

    /// Without it, the API refuses background responses, files and batches.
    fn get_job_service(&self) -> Option<Arc<layerpool_jobs::JobService>> {
        None
    }

    /// The part of this node's memory budget that no plan may assign.
    fn get_headroom_bytes(&self) -> u64;
}

/// Whom this node admits, and where.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AccessPolicy {
    /// The node has restarted, and `keys` may lack a revocation that was committed meanwhile.
    pub is_unconfirmed: bool,
    pub node_name: String,
    /// Differs between any two nodes that run on different machines.
    pub machine_id: String,
    pub keys: BTreeMap<KeyId, KeyStatus>,
    /// The listener of the link that `layerpool share` has committed for this node.
    pub link: Option<LinkListener>,
    /// Where this node serves the cluster's share, if it is one of the gateways.
    pub gateway_listen: Option<SocketAddr>,
    pub sharing: SharingStatus,
    /// Increases with each `layerpool cache clear`.
    pub cache_generation: u64,
    pub shared_prompts: crate::SharedPrompts,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyStatus {
    pub id: String,
    pub name: String,
    pub kind: KeyType,
    pub created_unix_seconds: u64,
    #[serde(skip)]
    pub is_revoked: bool,
    /// Nobody revoked the key but its machine has left, so its open requests may finish.
    #[serde(skip)]
    pub is_draining: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyType {
    Personal,
    Link,
}

/// The body of `GET /cluster/sharing`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharingStatus {
    pub cluster_id: String,
    /// The URL of the `.local` name, which always resolves to a live gateway.
    pub name_url: Option<String>,
    /// The URLs of the live gateways, and of the links with TLS.
    pub urls: Vec<String>,
    /// The name of the caller's personal key.
    pub key_name: Option<String>,
}
