//! This node's part in the added models: their stages, their routes and their tokenizers.

mod commands;
mod running_commands;
mod status;

pub use status::describe_added_models;

use super::{routes::publish_routes, worker::Worker};
use layerpool_api::ServedModel;
use layerpool_control::{AddedModelView, ControlView};
use layerpool_pipeline::{Router, RoutingTable};
use layerpool_types::ContentHash;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::{sync::watch, time::timeout};
use tokio_util::task::AbortOnDropHandle;

const TOKENIZER_TIMEOUT: Duration = Duration::from_secs(30);

/// The name, the manifest hash and the context.
type ModelKey = (String, ContentHash, u32);

fn get_model_key(model: &AddedModelView) -> ModelKey {
    (model.name.clone(), model.workload.model, model.workload.context_tokens)
}

pub struct AddedModels {
    worker: Arc<Worker>,
    pub router: Router,
    pub routing_table: watch::Receiver<RoutingTable>,
    served_models: watch::Sender<BTreeMap<ModelKey, Arc<ServedModel>>>,
    running_commands: running_commands::RunningCommands,
}

impl AddedModels {
    /// `worker` and `router` are those of the default model.
    pub fn start_service(worker: &Worker, router: &Router) -> Arc<Self> {
        let worker = Arc::new(Worker { runs_added_models: true, ..worker.clone() });
        let (table_sender, routing_table) = watch::channel(RoutingTable::default());
        tokio::spawn(publish_routes(worker.context.clone(), table_sender, |view| {
            let (chains, explanation) =
                (view.list_added_chains().cloned().collect(), "see `layerpool model list`".into());
            Arc::new(ControlView { chains, explanation, leader: view.leader, ..ControlView::default() })
        }));
        tokio::spawn(worker.clone().reconcile_chains());
        let router = router.with_table(routing_table.clone());
        let (served_models, running_commands) = Default::default();
        let models = Arc::new(Self { worker, router, routing_table, served_models, running_commands });
        tokio::spawn(models.clone().load_tokenizers());
        models
    }

    /// Those whose tokenizer this node has, in the order of their addition.
    pub fn list_models(&self) -> Vec<Arc<ServedModel>> {
        let (view, served_models) = (self.worker.context.get_view(), self.served_models.borrow());
        view.added_models.iter().filter_map(|model| served_models.get(&get_model_key(model)).cloned()).collect()
    }

    /// The error says why `model` takes no request.
    pub async fn wait_for_model(&self, model: &AddedModelView) -> Result<Arc<ServedModel>, String> {
        if let Some(problem) = status::describe_problem(&self.worker.context, model) {
            return Err(format!("{}: {problem}", model.name));
        }
        let (key, mut served_models) = (get_model_key(model), self.served_models.subscribe());
        match timeout(TOKENIZER_TIMEOUT, served_models.wait_for(|models| models.contains_key(&key))).await {
            Ok(Ok(models)) => Ok(models[&key].clone()),
            _ => Err(format!("this node is fetching the tokenizer of {}", model.name)),
        }
    }

    async fn load_tokenizers(self: Arc<Self>) -> Result<(), watch::error::RecvError> {
        let (mut views, mut tasks) = (self.worker.context.control.watch_view(), BTreeMap::new());
        loop {
            let keys = Vec::from_iter(views.borrow_and_update().added_models.iter().map(get_model_key));
            tasks.retain(|key, _| keys.contains(key));
            self.served_models.send_modify(|models| models.retain(|key, _| keys.contains(key)));
            for key in keys {
                tasks
                    .entry(key.clone())
                    .or_insert_with(|| AbortOnDropHandle::new(tokio::spawn(self.clone().load_tokenizer(key))));
            }
            views.changed().await?;
        }
    }

    async fn load_tokenizer(self: Arc<Self>, key: ModelKey) {
        let load_model = async |(name, hash, context_tokens): ModelKey| {
            let metadata = self.worker.shards.fetch_metadata(hash).await?;
            let mut model =
                tokio::task::spawn_blocking(move || ServedModel::new(hash, &metadata, context_tokens)).await??;
            (model.name, model.is_added) = (name, true);
            self.served_models.send_modify(|models| _ = models.insert(key.clone(), model.into()));
            layerpool_platform::release_free_heap();
            Ok(())
        };
        self.worker.context.follow_view(|_| Some(key.clone()), load_model).await;
    }
}
