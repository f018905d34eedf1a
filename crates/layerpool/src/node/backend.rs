//! Presents the node to the HTTP API.

use super::{Node, admin::convert_error, status::DisplayNames};
use layerpool_api::{
    AccessPolicy, AdminCommand, AdminError, Backend, Cluster, ClusterStatus, LocalSharing, OpenRequests, PlanRecord,
    RequestSummary, ServedModel,
};
use layerpool_control::{ChainView, ClusterCondition};
use layerpool_types::{ChainPhase, ChainReport, ContentHash, GenerationEvent, GenerationRequest, KeyId};
use std::sync::Arc;
use tokio::sync::{mpsc, watch};

pub struct NodeBackend(pub Arc<Node>);

#[async_trait::async_trait]
impl Backend for NodeBackend {
    fn get_model(&self) -> Result<Arc<ServedModel>, String> {
        self.0.served_model.lock().clone()
    }

    fn start_generation(&self, model: ContentHash, request: GenerationRequest) -> mpsc::Receiver<GenerationEvent> {
        self.0.router.start_request(model, request)
    }

    fn is_serving(&self) -> bool {
        let view = self.0.get_view();
        let is_usable = |chain: &ChainView| {
            // The committed state lags behind this node's own stages, most of all after a restart.
            let is_linked =
                matches!(self.0.reports.borrow().get(&chain.id), Some(ChainReport::Loaded { is_linked: true, .. }));
            let is_member = self.0.list_own_stages(&chain.chain).next().is_some();
            chain.phase == ChainPhase::Active && !chain.is_broken && (is_linked || !is_member)
        };
        view.condition == ClusterCondition::Serving && view.chains.iter().any(is_usable) && self.get_model().is_ok()
    }

    fn get_status(&self) -> ClusterStatus {
        self.0.build_status()
    }

    fn list_plans(&self) -> Vec<PlanRecord> {
        self.0.list_plans()
    }

    async fn run_command(&self, command: AdminCommand) -> Result<String, AdminError> {
        self.0.run_command(command).await
    }
}

#[async_trait::async_trait]
impl Cluster for NodeBackend {
    fn watch_policy(&self) -> watch::Receiver<AccessPolicy> {
        self.0.access.watch_policy()
    }

    fn publish_sharing(&self, sharing: LocalSharing) {
        self.0.access.publish_sharing(sharing);
    }

    async fn add_personal_key(&self, name: &str, id: KeyId) -> Result<(), AdminError> {
        self.0.access.add_personal_key(name, id).await.map_err(convert_error)
    }

    async fn revoke_links(&self) -> Option<String> {
        self.0.access.revoke_links().await
    }

    fn get_open_requests(&self) -> Arc<OpenRequests> {
        self.0.requests.open_requests.clone()
    }

    async fn list_peer_requests(&self) -> Option<Vec<(String, Vec<RequestSummary>)>> {
        let requests = self.0.requests.list_peer_requests().await?;
        let names = DisplayNames::new(&self.0.get_view(), &self.0.membership.watch_members().borrow());
        Some(requests.into_iter().map(|(node, summaries)| (names.get_name(&node), summaries)).collect())
    }

    fn get_headroom_bytes(&self) -> u64 {
        let budget_bytes = self.0.limits.borrow().budget_bytes;
        budget_bytes - layerpool_planner::get_usable_bytes(budget_bytes)
    }
}
