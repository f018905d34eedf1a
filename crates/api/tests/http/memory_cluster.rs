//! A cluster of one node whose commands commit at once.

use layerpool_api::{AccessPolicy, AdminError, Cluster, KeyStatus, KeyType, OpenRequests, RequestSummary, async_trait};
use layerpool_types::{KeyId, LinkListener};
use std::sync::Arc;
use tokio::sync::watch;

#[derive(Default)]
pub struct MemoryCluster {
    pub policy: watch::Sender<AccessPolicy>,
}

fn insert_key<'a>(policy: &'a mut AccessPolicy, id: KeyId, name: &str, kind: KeyType) -> &'a mut KeyStatus {
    let (name, created_unix_seconds) = (name.to_owned(), 0);
    let key = KeyStatus { id: id.to_string(), name, kind, created_unix_seconds, is_revoked: false, is_draining: false };
    policy.keys.entry(id).or_insert(key)
}

#[async_trait]
impl Cluster for MemoryCluster {
    fn watch_policy(&self) -> watch::Receiver<AccessPolicy> {
        self.policy.subscribe()
    }

    fn publish_gateway_port(&self, _: Option<u16>) {}

    async fn add_personal_key(&self, name: &str, id: KeyId) -> Result<(), AdminError> {
        self.policy.send_modify(|policy| _ = insert_key(policy, id, name, KeyType::Personal));
        Ok(())
    }

    async fn synchronize_policy(&self) -> Result<(), AdminError> {
        Ok(())
    }

    async fn add_link(&self, id: KeyId, listener: LinkListener) -> Result<(), AdminError> {
        self.policy.send_modify(|policy| {
            policy.link = Some(listener).filter(|_| !insert_key(policy, id, "link", KeyType::Link).is_revoked);
        });
        Ok(())
    }

    async fn revoke_links(&self, own_id: KeyId) -> Result<Option<&'static str>, AdminError> {
        self.policy.send_modify(|policy| {
            insert_key(policy, own_id, "link", KeyType::Link).is_revoked = true;
            policy.link = None;
        });
        Ok(None)
    }

    fn get_open_requests(&self) -> Arc<OpenRequests> {
        Arc::default()
    }

    async fn list_peer_requests(&self) -> Option<Vec<(String, Vec<RequestSummary>)>> {
        Some(Vec::new())
    }

    async fn fetch_cache_usage(&self) -> Option<layerpool_api::CacheUsage> {
        None
    }

    async fn fetch_key_usage(&self) -> (layerpool_api::UsageByKey, bool) {
        (Default::default(), true)
    }

    fn get_headroom_bytes(&self) -> u64 {
        u64::MAX
    }
}
