//! A source whose metadata has changed since the last start, while its weights have not.
//!
//! A release that reads more of a model's files gives the same files another hash, and so does a corrected chat
//! template. The source then no longer provides the cluster's model, so the cluster must change to the new hash.

use super::ShardSupply;
use layerpool_control::ControlError;
use layerpool_planner::Workload;
use layerpool_types::{ContentHash, Manifest, ShardKey};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// `reopened` describes the stored source, and `earlier_manifests` are those that the store had before it was opened.
/// The cluster keeps its sessions, context and placement. A source that is unchanged never replaces its model.
pub(super) async fn request_changed_metadata(
    supply: &ShardSupply,
    reopened: &Workload,
    earlier_manifests: &BTreeMap<ContentHash, Arc<Manifest>>,
) -> anyhow::Result<()> {
    let set_pending = |is_pending| {
        let result = supply.context.data_directory.update_settings(|settings| settings.has_changed_source = is_pending);
        result.unwrap_or_else(|error| tracing::warn!("cannot record the change of the model source: {error:#}"));
    };
    if !earlier_manifests.contains_key(&reopened.model) {
        // The node may restart before a quorum exists, and then finds the new manifest in its store.
        set_pending(true);
    } else if !supply.context.data_directory.get_settings().has_changed_source {
        return Ok(());
    }
    supply.context.control.watch_view().wait_for(|view| view.is_confirmed).await?;
    while let Some(workload) = build_changed_workload(supply, reopened) {
        match supply.context.control.set_model(workload, supply.context.get_view().get_request()).await {
            Err(ControlError::Unavailable(_)) => tokio::time::sleep(RETRY_DELAY).await,
            Err(error) => return Err(error.into()),
            Ok(()) => {
                tracing::info!("the metadata of {} has changed, so the cluster reloads it", reopened.profile.name);
                break;
            }
        }
    }
    set_pending(false);
    Ok(())
}

/// `None` unless the cluster's model differs from `reopened` in its metadata alone.
fn build_changed_workload(supply: &ShardSupply, reopened: &Workload) -> Option<Workload> {
    let (current, manifests) = (supply.context.get_view().requested_workload.clone()?, supply.store.list_manifests());
    let list_weights =
        |model| Some(manifests.get(model)?.shards.iter().filter(|shard| shard.key != ShardKey::Metadata));
    let has_same_weights = list_weights(&current.model)?.eq(list_weights(&reopened.model)?);
    (has_same_weights && current.model != reopened.model).then(|| Workload {
        model: reopened.model,
        profile: reopened.profile.clone(),
        context_tokens: current.context_tokens.min(reopened.profile.context_limit),
        ..Workload::clone(&current)
    })
}
