//! Presents the node to the HTTP API.

use super::Node;
use layerpool_api::{AdminCommand, AdminError, Backend, ClusterStatus, PlanRecord, ServedModel};
use layerpool_control::{ChainView, ClusterCondition};
use layerpool_types::{ChainPhase, ChainReport, ContentHash, GenerationEvent, GenerationRequest};
use std::sync::Arc;
use tokio::sync::mpsc;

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
