//! The tokenizer, template and profile of the served model, which every node has.

use super::{
    context::NodeContext, model_names::get_default_key, models::ShardSupply, owner::Limits,
    tokenizer_memory::check_tokenizer_memory,
};
use layerpool_api::ServedModel;
use layerpool_control::{ControlError, SelectionChange};
use layerpool_engine::build_profile;
use layerpool_types::{ContentHash, ModelProfile};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::sync::watch;

const RETRY_DELAY: Duration = Duration::from_secs(1);
const FETCH_MESSAGE: &str = "this node is fetching the model's tokenizer";

/// The result follows the model of the active chains. The error says why there is none.
pub fn follow_served_model(
    context: NodeContext,
    shards: Arc<ShardSupply>,
    limits: watch::Receiver<Limits>,
) -> watch::Receiver<Result<Arc<ServedModel>, String>> {
    let reason = if context.get_view().workload.is_some() { FETCH_MESSAGE } else { "the cluster has no model yet" };
    let (sender, receiver) = watch::channel(Err(reason.into()));
    tokio::spawn(load_served_models(context, shards, limits, sender));
    receiver
}

async fn load_served_models(
    context: NodeContext,
    shards: Arc<ShardSupply>,
    limits: watch::Receiver<Limits>,
    sender: watch::Sender<Result<Arc<ServedModel>, String>>,
) {
    let select_model =
        |view: &layerpool_control::ControlView| get_default_key(view).map(|key| (key.hash, key.context_tokens));
    // Kept so that chains share the vocabulary of the API's tokenizer.
    let served_metadata = Mutex::new(None);
    let load_model = async |hash, context_tokens| {
        _ = sender.send(Err(FETCH_MESSAGE.into()));
        let metadata = shards.fetch_metadata(hash).await?;
        *served_metadata.lock() = Some(metadata.clone());
        let profile = build_profile(&metadata.header)?;
        let model = tokio::task::spawn_blocking(move || ServedModel::new(hash, &metadata, context_tokens)).await??;
        _ = sender.send(Ok(Arc::new(model)));
        layerpool_platform::release_free_heap();
        commit_profile(&context, hash, Arc::new(profile)).await?;
        std::future::pending().await
    };
    context
        .follow_view(select_model, async |(hash, context_tokens)| {
            let mut problem = None;
            loop {
                tokio::select! {
                    biased;
                    result = wait_for_other_problem(&context, limits.clone(), hash, problem.clone()) => problem = result?,
                    result = load_model(hash, context_tokens), if problem.is_none() => return result,
                }
                if let Some(problem) = &problem {
                    *served_metadata.lock() = None;
                    _ = sender.send(Err(problem.clone()));
                }
            }
        })
        .await;
}

/// Returns why the tokenizer of `model` does not fit, once that differs from `problem`.
async fn wait_for_other_problem(
    context: &NodeContext,
    mut limits: watch::Receiver<Limits>,
    model: ContentHash,
    problem: Option<String>,
) -> anyhow::Result<Option<String>> {
    let mut views = context.control.watch_view();
    loop {
        let (view, budget_bytes) = (views.borrow_and_update().clone(), limits.borrow_and_update().budget_bytes);
        let new_problem = check_tokenizer_memory(&view, context.get_id(), budget_bytes, model).err();
        if new_problem != problem {
            return Ok(new_problem);
        }
        tokio::select! {
            result = views.changed() => result?,
            result = limits.changed() => result?,
        }
    }
}

/// The committed profile may be an earlier release's, whose engine allocated other amounts of memory.
async fn commit_profile(
    context: &NodeContext,
    model: ContentHash,
    profile: Arc<ModelProfile>,
) -> Result<(), ControlError> {
    loop {
        match context.control.change_selection(SelectionChange::UpdateProfile(model, profile.clone())).await {
            Err(ControlError::Unavailable(_)) => tokio::time::sleep(RETRY_DELAY).await,
            result => return result,
        }
    }
}
