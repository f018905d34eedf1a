//! Presents the node to the HTTP API.

use super::Node;
use layerpool_api::{AdminCommand, AdminError, Backend, ClusterStatus, PlanRecord, ServedModel};
use layerpool_control::ClusterCondition;
use layerpool_types::{ContentHash, GenerationEvent, GenerationRequest};
use std::sync::Arc;
use tokio::sync::mpsc;

pub struct NodeBackend(pub Arc<Node>);

#[async_trait::async_trait]
impl Backend for NodeBackend {
    fn get_model(&self) -> Result<Arc<ServedModel>, String> {
        self.0.served_model.lock().clone()
    }

    fn generate(&self, model: ContentHash, request: GenerationRequest) -> mpsc::Receiver<GenerationEvent> {
        self.0.router.start_request(model, request)
    }

    fn is_serving(&self) -> bool {
        self.0.get_view().condition == ClusterCondition::Serving && self.get_model().is_ok()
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
