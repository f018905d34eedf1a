//! The tokenizer and template of the served model, which every node has.

use super::Node;
use layerpool_api::ServedModel;
use layerpool_model::ModelMetadata;
use layerpool_store::Priority;
use layerpool_types::{ContentHash, ShardKey};
use std::{io::Read, sync::Arc};

pub async fn fetch_metadata(node: &Node, model: ContentHash) -> anyhow::Result<ModelMetadata> {
    node.wait_for_source().await;
    loop {
        node.exchange.fetch_shards(model, &[ShardKey::Metadata].into(), Priority::Foreground, |_, _| {}).await?;
        let mut reader = node.store.open_shard(model, ShardKey::Metadata)?;
        let read_bytes = move || {
            let mut bytes = Vec::new();
            reader.read_to_end(&mut bytes).map(|_| bytes)
        };
        match tokio::task::spawn_blocking(read_bytes).await? {
            // The store has dropped the corrupt shard.
            Err(error) if error.kind() == std::io::ErrorKind::InvalidData => continue,
            bytes => return Ok(ModelMetadata::decode_bytes(&bytes?)?),
        }
    }
}

/// Keeps `Node::served_model` equal to the model of the active chains.
pub async fn follow_served_model(node: Arc<Node>) {
    let select_model = |view: &layerpool_control::ControlView| {
        view.workload.as_ref().map(|workload| (workload.model, workload.context_tokens))
    };
    node.follow_view(select_model, async |(hash, context_tokens)| {
        *node.served_model.lock() = Err("this node is fetching the model's tokenizer".into());
        let metadata = fetch_metadata(&node, hash).await?;
        let model = tokio::task::spawn_blocking(move || ServedModel::new(hash, &metadata, context_tokens)).await??;
        *node.served_model.lock() = Ok(Arc::new(model));
        layerpool_platform::release_free_heap();
        Ok(())
    })
    .await;
}
