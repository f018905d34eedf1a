//! The tokenizer and template of the served model, which every node has.

use super::{context::NodeContext, source::ShardSupply};
use layerpool_api::ServedModel;
use std::sync::Arc;
use tokio::sync::watch;

/// The result follows the model of the active chains. The error says why there is none.
pub fn follow_served_model(
    context: NodeContext,
    shards: Arc<ShardSupply>,
) -> watch::Receiver<Result<Arc<ServedModel>, String>> {
    let (sender, receiver) = watch::channel(Err("the cluster has no model yet".into()));
    tokio::spawn(load_served_models(context, shards, sender));
    receiver
}

async fn load_served_models(
    context: NodeContext,
    shards: Arc<ShardSupply>,
    sender: watch::Sender<Result<Arc<ServedModel>, String>>,
) {
    let select_model = |view: &layerpool_control::ControlView| {
        view.workload.as_ref().map(|workload| (workload.model, workload.context_tokens))
    };
    context
        .follow_view(select_model, async |(hash, context_tokens)| {
            _ = sender.send(Err("this node is fetching the model's tokenizer".into()));
            let metadata = shards.fetch_metadata(hash).await?;
            let model =
                tokio::task::spawn_blocking(move || ServedModel::new(hash, &metadata, context_tokens)).await??;
            _ = sender.send(Ok(Arc::new(model)));
            layerpool_platform::release_free_heap();
            Ok(())
        })
        .await;
}
