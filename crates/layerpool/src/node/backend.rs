//! Presents the node to the HTTP API.

use super::models::{ModelOptions, ModelRequest};
use super::{
    Node, admin, doctor,
    model_names::{find_name_conflict, is_default_name, select_added_model},
    names::DisplayNames,
    start_options,
    status::{find_exiting_node, is_chain_intact},
};
use layerpool_api::{
    AccessPolicy, AdminCommand, AdminError, Backend, Cluster, ClusterStatus, ModelDescription, ModelUse, OpenRequests,
    PlanRecord, RequestSummary, ServedModel,
};
use layerpool_control::{ChainView, ClusterCondition, ControlError};
use layerpool_types::{
    ChainId, ChainPhase, ChainReport, EncoderRequest, EncoderSequence, GenerationError, GenerationEvent,
    GenerationRequest, KeyId, LinkListener, ModelBinding, ModelNameHash,
};
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::{mpsc, watch},
    time::timeout,
};

/// How long a request waits while this node fetches the tokenizer of a model that other nodes serve.
const TOKENIZER_TIMEOUT: Duration = Duration::from_secs(30);

#[async_trait::async_trait]
impl Backend for Node {
    fn get_model(&self) -> Result<Arc<ServedModel>, String> {
        self.served_model.borrow().clone()
    }

    async fn wait_for_model(&self) -> Result<Arc<ServedModel>, String> {
        let (view, mut models) = (self.context.get_view(), self.served_model.clone());
        // After a restart every chain seems broken until gossip arrives, but the tokenizer is on this node's disk.
        let is_stored =
            || view.workload.as_ref().is_some_and(|workload| self.shards.store.has_metadata(workload.model));
        let has_room =
            || view.workload.as_ref().is_none_or(|each| self.worker.check_tokenizer_memory(each.model).is_ok());
        if view.active_epoch > 0
            && has_room()
            && (view.chains.iter().any(|chain| !chain.is_broken) || is_stored())
            && let Ok(Ok(model)) = timeout(TOKENIZER_TIMEOUT, models.wait_for(Result::is_ok)).await
        {
            return model.clone();
        }
        self.get_model()
    }

    fn start_generation(&self, model: ModelBinding, request: GenerationRequest) -> mpsc::Receiver<GenerationEvent> {
        self.routes.select_router(model.deployment).start_request(model.key, request)
    }

    fn resume_generation(
        &self,
        model: ModelBinding,
        request: &GenerationRequest,
        origin: (u64, ChainId),
        tokens: &[u32],
    ) -> Option<mpsc::Receiver<GenerationEvent>> {
        self.routes.select_router(model.deployment).resume_request(model.key, request.clone(), origin, tokens.to_vec())
    }

    fn list_added_models(&self) -> Vec<ModelDescription> {
        let (view, mut models) = (self.context.get_view(), self.added_models.list_models());
        models.retain(|model| !is_default_name(&view, ModelNameHash::new(&model.id)));
        models
    }

    async fn find_added_model(
        &self,
        name: ModelNameHash,
        use_case: ModelUse,
    ) -> Option<Result<Arc<ServedModel>, String>> {
        let view = self.context.get_view();
        if let Some(conflict) = find_name_conflict(&view, name, use_case) {
            return Some(Err(conflict));
        }
        Some(self.added_models.wait_for_model(select_added_model(&view, name, use_case)?).await)
    }

    async fn compute_embeddings(
        &self,
        request: EncoderRequest,
        sequences: &[EncoderSequence],
    ) -> Result<Vec<Vec<f32>>, GenerationError> {
        let name = request.name;
        let (table, mut views) = (self.routes.watch_table(name.binding.deployment), self.context.control.watch_view());
        let wait_for_change =
            async { while self.worker.host.name_resolver.has_same_encoder(name) && views.changed().await.is_ok() {} };
        tokio::select! {
            result = layerpool_pipeline::fetch_embeddings(&self.context.transport, table, request, sequences) => result,
            () = wait_for_change => Err(GenerationError::ModelChanged),
        }
    }

    fn store_prefix(&self, epoch: u64, request: &GenerationRequest, tokens: Vec<u32>) {
        let view = self.context.get_view();
        let deployment = view.deployments.iter().find(|each| each.plans.iter().any(|plan| plan.epoch == epoch));
        self.routes
            .select_router(deployment.map(|each| each.id).unwrap_or_default())
            .store_prefix(epoch, request, tokens);
    }

    fn is_serving(&self) -> bool {
        if self.requests.open_requests.is_admission_blocked() {
            return false;
        }
        let (view, members) = (self.context.get_view(), self.context.get_members());
        let is_usable = |chain: &ChainView| {
            // The committed state lags behind this node's own stages, most of all after a restart.
            let is_linked = matches!(
                self.worker.reports.borrow().get(&chain.id),
                Some(ChainReport::Loaded { is_linked: true, .. })
            );
            let is_member = self.context.list_own_stages(&chain.chain).next().is_some();
            chain.phase == ChainPhase::Active
                && is_chain_intact(chain, &members)
                && find_exiting_node(chain, &members).is_none()
                && (is_linked || !is_member)
        };
        view.condition == ClusterCondition::Serving && view.chains.iter().any(is_usable) && self.get_model().is_ok()
    }

    fn get_status(&self) -> ClusterStatus {
        let mut status = self.status.build_status(&self.owner);
        status.warnings.extend(self.get_model().ok().and_then(|model| model.warning.clone()));
        status
    }

    fn find_plan(&self, epoch: u64) -> Option<PlanRecord> {
        self.status.find_plan(epoch)
    }

    fn list_plans(&self) -> Vec<PlanRecord> {
        self.status.list_plans()
    }

    fn find_plan_hash(&self, epoch: u64) -> Option<String> {
        self.context.get_view().find_plan_hash(epoch)
    }

    async fn run_command(&self, command: AdminCommand) -> Result<String, AdminError> {
        let _command = self.owner.command_gate.admit_command(&command).map_err(convert_error)?;
        let result = match command {
            AdminCommand::Invite => {
                self.require_membership().map(|()| self.context.transport.create_join_code().to_string())
            }
            AdminCommand::SetModel { source, sessions, context_tokens, draft } => {
                // A draft model's path is valid only on this machine.
                let mut draft_source =
                    draft.as_ref().and_then(|draft| draft.parse::<layerpool_hub::ModelSource>().ok());
                let has_path = draft_source
                    .as_mut()
                    .and_then(|source| source.get_path_mut())
                    .is_some_and(|path| path.is_absolute());
                match start_options::find_requester(&self.context).filter(|_| source.is_none() && !has_path) {
                    Some(node) => {
                        start_options::send_options(&self.context, node, (sessions, context_tokens, draft)).await
                    }
                    None => {
                        let options =
                            ModelOptions { session_count: sessions, context_tokens, forced_placement: None, draft };
                        self.plan_commands.change_model(source, options).await
                    }
                }
            }
            AdminCommand::Pause { duration_seconds, handover: true } => {
                self.plan_commands.hand_over_and_pause(duration_seconds).await
            }
            AdminCommand::Pause { duration_seconds, handover: false } => self.owner.pause_node(duration_seconds).await,
            AdminCommand::AddModel { source, name, sessions, context_tokens } => {
                let options = ModelOptions { session_count: sessions, context_tokens, ..ModelOptions::default() };
                self.added_models.add_model(ModelRequest { source, options }, name).await
            }
            AdminCommand::RemoveModel { name } => self.added_models.remove_model(&name).await,
            AdminCommand::Resume => self.owner.resume_node().await,
            AdminCommand::SetMemory { budget_bytes } => self.owner.set_memory_budget(budget_bytes).await,
            AdminCommand::Drain => self.plan_commands.drain_node().await,
            AdminCommand::Leave => self.plan_commands.leave_cluster().await,
            AdminCommand::Remove { node, force, keep_keys } => {
                admin::remove_member(&self.context, &self.worker.shards.exchange, &node, force, keep_keys).await
            }
            AdminCommand::Recover => admin::recover_quorum(&self.context).await,
            AdminCommand::Upgrade => super::upgrade::start_upgrade(&self.context),
            AdminCommand::Approve { code } => admin::approve_machine(&self.context, &code).await,
            AdminCommand::RevokeKey { key } => self.access.revoke_key(&key).await,
            AdminCommand::CancelRequest { id } => self.requests.cancel_request(&id).await,
            AdminCommand::ShowCache => {
                serde_json::to_string(&self.page_cache.list_member_caches().await).map_err(Into::into)
            }
            AdminCommand::ClearCache => self.page_cache.clear_cache().await,
            AdminCommand::AddPrompt { name, text } => self.add_shared_prompt(&name, &text).await,
            AdminCommand::ListPrompts => self.list_shared_prompts().await,
            AdminCommand::RemovePrompt { name } => self.remove_shared_prompt(&name).await,
            AdminCommand::Doctor => Ok(doctor::run_doctor(&self.context).await),
        };
        result.map_err(convert_error)
    }
}

#[async_trait::async_trait]
impl Cluster for Node {
    fn watch_policy(&self) -> watch::Receiver<AccessPolicy> {
        self.access.watch_policy()
    }

    fn publish_gateway_port(&self, port: Option<u16>) {
        self.access.publish_gateway_port(port);
    }

    async fn add_personal_key(&self, name: &str, id: KeyId) -> Result<(), AdminError> {
        let _command = self.register_command();
        self.access.add_personal_key(name, id).await.map_err(convert_error)
    }

    async fn synchronize_policy(&self) -> Result<(), AdminError> {
        self.access.synchronize_policy().await.map_err(convert_error)
    }

    async fn add_link(&self, id: KeyId, listener: LinkListener) -> Result<(), AdminError> {
        let _command = self.register_command();
        self.access.add_link(id, listener).await.map_err(convert_error)
    }

    async fn revoke_links(&self, own_id: KeyId) -> Result<Option<&'static str>, AdminError> {
        let _command = self.register_command();
        self.access.revoke_links(own_id).await.map_err(convert_error)
    }

    fn get_open_requests(&self) -> Arc<OpenRequests> {
        self.requests.open_requests.clone()
    }

    async fn list_peer_requests(&self) -> Option<Vec<(String, Vec<RequestSummary>)>> {
        let requests = self.requests.list_peer_requests().await?;
        let names = DisplayNames::new(&self.context.get_view(), &self.context.get_members());
        Some(requests.into_iter().map(|(node, summaries)| (names.get_name(&node), summaries)).collect())
    }

    async fn fetch_cache_usage(&self) -> Option<layerpool_api::CacheUsage> {
        self.requests.fetch_cache_usage().await
    }

    async fn fetch_speed_report(&self) -> Option<layerpool_api::SpeedReport> {
        self.speed.fetch_report().await
    }

    async fn fetch_key_usage(&self) -> (layerpool_api::UsageByKey, bool) {
        self.requests.fetch_key_usage().await
    }

    fn get_job_service(&self) -> Option<Arc<layerpool_jobs::JobService>> {
        Some(self.context.jobs.clone())
    }

    fn get_headroom_bytes(&self) -> u64 {
        let budget_bytes = self.owner.watch_limits().borrow().budget_bytes;
        budget_bytes - layerpool_planner::get_usable_bytes(budget_bytes)
    }
}

impl Node {
    /// The join code and the links of a removed node no longer work.
    fn require_membership(&self) -> anyhow::Result<()> {
        let is_removed = self.context.get_view().is_removed;
        anyhow::ensure!(!is_removed, "this machine was removed from the cluster; run the command on a member");
        Ok(())
    }
}

fn convert_error(error: anyhow::Error) -> AdminError {
    match error.downcast_ref() {
        Some(ControlError::Unavailable(_)) => AdminError::Unavailable(format!("{error:#}")),
        _ => AdminError::Refused(format!("{error:#}")),
    }
}
