//! The commands for shared prompts, and the flex requests with which a first stage keeps them in its chain's cache.

use super::Node;
use anyhow::{Context, anyhow, bail, ensure};
use futures::StreamExt;
use layerpool_api::{
    Backend, ModelUse, PromptModelStatus, PromptRequests, ServedModel, SharedPrompt, SharedPromptStatus, SharedPrompts,
    get_unix_seconds,
};
use layerpool_pipeline::{Route, Router, RoutingTable};
use layerpool_types::{GenerationEvent, GenerationRequest, ModelNameHash};
use std::{sync::Arc, time::Duration};
use tokio::{sync::watch, time::sleep};
use tokio_util::task::AbortOnDropHandle;

/// The requests are repeated at each multiple of this time. That renews their pages, and follows a template's date.
const REFRESH_INTERVAL_SECONDS: u64 = 3600;
const RETRY_DELAY: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_QUERY_COUNT: usize = 16;

/// The shared prompts, and the cache generation in which they are computed.
type Publication = (SharedPrompts, u64);

impl Node {
    pub(super) async fn add_shared_prompt(&self, name: &str, text: &str) -> anyhow::Result<String> {
        let name = name.trim();
        let compressed_text = SharedPrompt::compress_text(name, text).map_err(anyhow::Error::msg)?;
        self.check_prompt_length(text).await?;
        let previous = self.context.control.set_shared_prompt(name, Some(compressed_text)).await?;
        self.access.synchronize_policy().await?;
        let verb = if previous.is_some() { "Replaced" } else { "Added" };
        Ok(format!(
            "{verb} the shared prompt \"{name}\", which every key can read. It is computed in idle time; see `layerpool prompt list`."
        ))
    }

    pub(super) async fn remove_shared_prompt(&self, name: &str) -> anyhow::Result<String> {
        self.context.control.set_shared_prompt(name.trim(), None).await?;
        self.access.synchronize_policy().await?;
        Ok(format!("Removed the shared prompt \"{}\".", name.trim()))
    }

    pub(super) async fn list_shared_prompts(&self) -> anyhow::Result<String> {
        let publication = self.get_publication();
        let mut statuses = Vec::from_iter(publication.0.iter().map(|prompt| SharedPromptStatus {
            name: prompt.get_name().into(),
            text_bytes: prompt.get_original_text().len() as u64,
            models: Vec::new(),
        }));
        for name in self.list_chat_model_names().into_iter().filter(|_| !publication.0.is_empty()) {
            let model = self.find_chat_model(name.as_deref()).await;
            for (index, status) in statuses.iter_mut().enumerate() {
                status.models.extend(match (&model, &name) {
                    (Ok(model), _) => Some(self.fetch_prompt_status(model, &publication, index).await?),
                    (Err(error), Some(name)) => Some(PromptModelStatus {
                        model: name.clone(),
                        problem: Some(error.to_string()),
                        ..Default::default()
                    }),
                    (Err(_), None) => None,
                });
            }
        }
        Ok(serde_json::to_string(&statuses)?)
    }

    /// Refuses a text that fits the context of no chat model. It accepts any while a model is unknown.
    async fn check_prompt_length(&self, text: &str) -> anyhow::Result<()> {
        let (text, mut problems) = (Arc::<str>::from(text), Vec::new());
        for name in self.list_chat_model_names() {
            let (Ok(model), text) = (self.find_chat_model(name.as_deref()).await, text.clone()) else { return Ok(()) };
            let description = format!("{} has a context of {}", model.name, model.context_tokens);
            match tokio::task::spawn_blocking(move || model.count_excessive_tokens(&text)).await? {
                Some(token_count) => problems.push(format!("it takes {token_count} tokens, and {description}")),
                None => return Ok(()),
            }
        }
        bail!("the prompt is too long: {}; shorten it, or raise `layerpool model set --context`", problems.join("; "))
    }

    /// Asks each chain's first stage how much of the prompt `index` it has in memory or on disk.
    async fn fetch_prompt_status(
        &self,
        model: &Arc<ServedModel>,
        publication: &Publication,
        index: usize,
    ) -> anyhow::Result<PromptModelStatus> {
        let PromptRequests { token_count, requests } = build_requests(model, publication, index).await?;
        let status = PromptModelStatus { model: model.name.clone(), token_count, ..PromptModelStatus::default() };
        let requests = match requests {
            Ok(requests) => requests,
            Err(problem) => return Ok(PromptModelStatus { problem: Some(problem), ..status }),
        };
        let (router, requests) = (&self.routes.router, &requests);
        let mut routes = self.routes.watch_table(model.get_binding().deployment).borrow().routes.clone();
        routes.retain(|route| route.model == model.get_binding().key);
        let count_cached_tokens = |route| async move {
            let mut cached_count = 0;
            for request in requests {
                let Some(estimate) = router.fetch_estimate(route, request).await else { break };
                cached_count +=
                    count_public_tokens(request).min(request.prompt.len() - estimate.uncached_tokens as usize);
            }
            cached_count
        };
        let queries = futures::stream::iter(routes).map(count_cached_tokens);
        let cached_counts: Vec<usize> = queries.buffer_unordered(MAX_CONCURRENT_QUERY_COUNT).collect().await;
        let (chain_count, public_count) =
            (cached_counts.len(), requests.iter().map(count_public_tokens).sum::<usize>());
        Ok(PromptModelStatus {
            chain_count,
            computed_chain_count: cached_counts.iter().filter(|&&count| count == public_count).count(),
            computed_percent: (100 * cached_counts.iter().sum::<usize>() / (chain_count * public_count).max(1)) as u8,
            ..status
        })
    }

    pub(super) fn start_prompt_caching(self: &Arc<Self>) {
        tokio::spawn(self.clone().follow_own_routes());
    }

    /// Runs `keep_prompts_cached` for each intact chain that begins on this node. A chain that drains, breaks or has an
    /// exiting node ends its task, so that no command waits for a shared prompt.
    async fn follow_own_routes(self: Arc<Self>) -> Result<(), watch::error::RecvError> {
        let (mut own_routes, mut policies) = (self.routes.own_routes.subscribe(), self.access.watch_policy());
        let mut tasks = Vec::<((Route, Publication), AbortOnDropHandle<()>)>::new();
        loop {
            let (publication, mut routes) = (self.get_publication(), own_routes.borrow_and_update().clone());
            routes.retain(|_| !publication.0.is_empty());
            let keys = Vec::from_iter(routes.into_iter().map(|route| (route, publication.clone())));
            tasks.retain(|(key, _)| keys.contains(key));
            for key in keys {
                if tasks.iter().all(|(other, _)| *other != key) {
                    let task = tokio::spawn(self.clone().keep_prompts_cached(key.0, key.1.clone()));
                    tasks.push((key, AbortOnDropHandle::new(task)));
                }
            }
            tokio::select! {
                result = own_routes.changed() => result?,
                result = policies.changed() => result?,
            }
        }
    }

    async fn keep_prompts_cached(self: Arc<Self>, route: Route, publication: Publication) {
        let table = watch::Sender::new(RoutingTable { routes: vec![route], ..RoutingTable::default() });
        let router = self.routes.router.with_table(table.subscribe());
        loop {
            let next_refresh_seconds = (get_unix_seconds() + 1).next_multiple_of(REFRESH_INTERVAL_SECONDS);
            match self.compute_prompts(&router, route, &publication).await {
                Ok(()) => sleep(Duration::from_secs(next_refresh_seconds.saturating_sub(get_unix_seconds()))).await,
                Err(error) => {
                    tracing::debug!("the shared prompts of chain {} are not cached yet: {error:#}", route.chain);
                    sleep(RETRY_DELAY).await;
                }
            }
        }
    }

    /// A prompt that is cached costs one row.
    async fn compute_prompts(&self, router: &Router, route: Route, publication: &Publication) -> anyhow::Result<()> {
        let view = self.context.get_view();
        let added_model =
            view.added_models.iter().find(|model| model.chains.iter().any(|chain| chain.id == route.chain));
        let model = self.find_chat_model(added_model.map(|model| &*model.name)).await?;
        ensure!(model.get_binding().key == route.model, "this node has the tokenizer of another model");
        for index in 0..publication.0.len() {
            for request in build_requests(&model, publication, index).await?.requests.unwrap_or_default() {
                let mut events = router.start_request(route.model, request);
                loop {
                    match events.recv().await.context("the request has ended without a result")? {
                        GenerationEvent::Finished(_) => break,
                        GenerationEvent::Failed(error) => bail!(error),
                        _ => {}
                    }
                }
            }
        }
        Ok(())
    }

    fn get_publication(&self) -> Publication {
        let policy = self.access.watch_policy();
        let policy = policy.borrow();
        (policy.shared_prompts.clone(), policy.cache_generation)
    }

    /// `None` is the default model.
    fn list_chat_model_names(&self) -> Vec<Option<String>> {
        let added_models = self.list_added_models().into_iter().filter(|model| !model.is_embedding_model);
        [None].into_iter().chain(added_models.map(|model| Some(model.id))).collect()
    }

    async fn find_chat_model(&self, name: Option<&str>) -> anyhow::Result<Arc<ServedModel>> {
        let model = match name {
            Some(name) => self
                .find_added_model(ModelNameHash::new(name), ModelUse::Generation)
                .await
                .context("the model was removed")?,
            None => self.wait_for_model().await,
        };
        model.map_err(|reason| anyhow!(reason))
    }
}

async fn build_requests(
    model: &Arc<ServedModel>,
    publication: &Publication,
    index: usize,
) -> anyhow::Result<PromptRequests> {
    let (model, (prompts, cache_generation)) = (model.clone(), publication.clone());
    Ok(tokio::task::spawn_blocking(move || model.build_prompt_requests(&prompts[index], cache_generation)).await?)
}

fn count_public_tokens(request: &GenerationRequest) -> usize {
    request.get_page_scopes().count_public_tokens()
}
