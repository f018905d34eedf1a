//! The tokenizer, template and profile of the served model, which every node has.

use super::{context::NodeContext, model_names::get_default_key, models::ShardSupply};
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
) -> watch::Receiver<Result<Arc<ServedModel>, String>> {
    let reason = if context.get_view().workload.is_some() { FETCH_MESSAGE } else { "the cluster has no model yet" };
    let (sender, receiver) = watch::channel(Err(reason.into()));
    tokio::spawn(load_served_models(context, shards, sender));
    receiver
}

async fn load_served_models(
    context: NodeContext,
    shards: Arc<ShardSupply>,
    sender: watch::Sender<Result<Arc<ServedModel>, String>>,
) {
    let select_model =
        |view: &layerpool_control::ControlView| get_default_key(view).map(|key| (key.hash, key.context_tokens));
    // Kept so that chains share the vocabulary of the API's tokenizer.
    let served_metadata = Mutex::new(None);
    context
        .follow_view(select_model, async |(hash, context_tokens)| {
            _ = sender.send(Err(FETCH_MESSAGE.into()));
            let metadata = shards.fetch_metadata(hash).await?;
            *served_metadata.lock() = Some(metadata.clone());
            let profile = build_profile(&metadata.header)?;
            let model =
                tokio::task::spawn_blocking(move || ServedModel::new(hash, &metadata, context_tokens)).await??;
            _ = sender.send(Ok(Arc::new(model)));
            layerpool_platform::release_free_heap();
            Ok(commit_profile(&context, hash, Arc::new(profile)).await?)
        })
        .await;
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
