//! The added models' commands, descriptions and tokenizers. Their stages and routes are those of any deployment.

mod capacity;
mod commands;
mod running_commands;
mod status;
mod tokenizer_cache;

pub use status::describe_added_models;

use super::worker::Worker;
use layerpool_api::{ModelDescription, ServedModel};
use layerpool_control::AddedModelView;
use layerpool_types::{ChainPhase, ContentHash};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokenizer_cache::TokenizerCache;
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
    descriptions: watch::Sender<BTreeMap<ModelKey, ModelDescription>>,
    tokenizers: Arc<TokenizerCache>,
    running_commands: running_commands::RunningCommands,
}

impl AddedModels {
    pub fn start_service(worker: Arc<Worker>) -> Arc<Self> {
        let (descriptions, running_commands) = Default::default();
        let tokenizers = TokenizerCache::start_service(worker.clone());
        let models = Arc::new(Self { worker, descriptions, tokenizers, running_commands });
        tokio::spawn(models.clone().load_descriptions());
        models
    }

    /// Those whose metadata this node has, in the order of their addition.
    pub fn list_models(&self) -> Vec<ModelDescription> {
        let (view, descriptions) = (self.worker.context.get_view(), self.descriptions.borrow());
        view.added_models.iter().filter_map(|model| descriptions.get(&get_model_key(model)).cloned()).collect()
    }

    /// The error says why `model` takes no request.
    pub async fn wait_for_model(&self, model: &AddedModelView) -> Result<Arc<ServedModel>, String> {
        if let Some(problem) = status::describe_problem(&self.worker.context, model)
            && !self.wait_for_successor(model).await
        {
            return Err(format!("{}: {problem}", model.name));
        }
        self.worker.check_tokenizer_memory(model.workload.model)?;
        let (key, mut descriptions) = (get_model_key(model), self.descriptions.subscribe());
        if timeout(TOKENIZER_TIMEOUT, descriptions.wait_for(|descriptions| descriptions.contains_key(&key)))
            .await
            .is_err()
        {
            return Err(format!("this node is fetching the tokenizer of {}", model.name));
        }
        match timeout(TOKENIZER_TIMEOUT, self.tokenizers.obtain_model(&key)).await {
            Ok(result) => result.map_err(|error| format!("cannot load the tokenizer of {}: {error:#}", model.name)),
            Err(_) => Err(format!(
                "this node has no memory for the tokenizer of {} while other added models have requests: raise \
                 `layerpool memory`, or use another node",
                model.name
            )),
        }
    }

    /// A chain drains as soon as its model's options change, and the leader plans its successor in a later commit. Returns
    /// whether `model` has got that successor. It does not wait for one that cannot fit.
    async fn wait_for_successor(&self, model: &AddedModelView) -> bool {
        const PLANNING_TIMEOUT: Duration = Duration::from_secs(5);
        let context = &self.worker.context;
        if model.chains.is_empty()
            || model.failure.is_some()
            || !capacity::has_room(context, &context.get_view(), model, &model.workload, None)
        {
            return false;
        }
        let has_successor = |current: &AddedModelView| {
            get_model_key(current) == get_model_key(model)
                && current.chains.iter().any(|chain| chain.phase != ChainPhase::Draining)
        };
        let mut views = context.control.watch_view();
        let successor = views.wait_for(|view| view.added_models.iter().any(has_successor));
        timeout(PLANNING_TIMEOUT, successor).await.is_ok_and(|result| result.is_ok())
    }

    async fn load_descriptions(self: Arc<Self>) -> Result<(), watch::error::RecvError> {
        let (mut views, mut tasks) = (self.worker.context.control.watch_view(), BTreeMap::new());
        loop {
            let keys = Vec::from_iter(views.borrow_and_update().added_models.iter().map(get_model_key));
            tasks.retain(|key, _| keys.contains(key));
            self.descriptions.send_modify(|descriptions| descriptions.retain(|key, _| keys.contains(key)));
            for key in keys {
                tasks
                    .entry(key.clone())
                    .or_insert_with(|| AbortOnDropHandle::new(tokio::spawn(self.clone().load_description(key))));
            }
            views.changed().await?;
        }
    }

    async fn load_description(self: Arc<Self>, key: ModelKey) {
        let load_model = async |key: ModelKey| {
            self.worker.check_tokenizer_memory(key.1).map_err(anyhow::Error::msg)?;
            // The download precedes the cache's entry, so that a missing source holds no memory.
            self.worker.shards.fetch_metadata(key.1).await?;
            let description = self.tokenizers.obtain_model(&key).await?.build_description();
            self.descriptions.send_modify(|descriptions| _ = descriptions.insert(key, description));
            Ok(())
        };
        self.worker.context.follow_view(|_| Some(key.clone()), load_model).await;
    }
}
