//! `layerpool model add` and `layerpool model remove`.

use super::status::describe_model;
use crate::node::{
    context::NodeContext,
    defaults::resolve_cache_directory,
    models::{ModelRequest, ShardSupply},
    names::DisplayNames,
};
use anyhow::{Context, bail, ensure};
use layerpool_api::ClusterState;
use layerpool_control::{AddedModel, ControlView, SelectedSource, SelectionChange, Workload};
use layerpool_hub::{ModelCache, inspect_model};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

/// Every node keeps each one's tokenizer.
const MAX_MODEL_COUNT: usize = 8;
const MAX_NAME_BYTES: usize = 200;
/// Gossip has this long to announce the shards of a new source, and the leader to place the model.
const PLACEMENT_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns once the model serves, or has to wait for room.
pub async fn add_model(
    context: &NodeContext,
    shards: &Arc<ShardSupply>,
    mut request: ModelRequest,
    name: Option<String>,
) -> anyhow::Result<String> {
    context.control.synchronize_view().await.context("the model was not added")?;
    let (source, cache) = (request.source.parse()?, ModelCache::new(resolve_cache_directory()?));
    let header = tokio::task::spawn_blocking(move || inspect_model(&source, &cache)).await?;
    let header = header.with_context(|| format!("cannot open {}", request.source))?.0.header;
    let (view, name) = (context.get_view(), name.unwrap_or(header.name).trim().to_owned());
    check_name(&view, &name)?;
    let options = &mut request.options;
    options.session_count.get_or_insert(1);
    options.context_tokens =
        options.context_tokens.or(header.config.text_encoder.map(|encoder| encoder.default_context));
    let opened = shards.open_request(&request, view.workload.as_deref()).await;
    let opened = opened.with_context(|| format!("cannot open {}", request.source))?;
    // Requests are routed by the model's hash.
    for other in context.get_view().added_models.iter().filter(|other| other.workload.model == opened.workload.model) {
        ensure!(other.name.eq_ignore_ascii_case(&name), "this model is already added as {}", other.name);
    }
    commit_selection(context, &name, Some((opened.workload.clone().into(), opened.source.clone()))).await?;
    let mut placement_time = Instant::now();
    loop {
        let view = context.get_view();
        let Some(model) = view.find_added_model(&name).filter(|model| *model.workload == opened.workload) else {
            bail!("another command has removed or replaced {name}");
        };
        let status = describe_model(context, model, &DisplayNames::new(&view, &context.get_members()));
        match status.state {
            ClusterState::Loading => placement_time = Instant::now(),
            ClusterState::Waiting if placement_time.elapsed() < PLACEMENT_TIMEOUT => {}
            _ => return Ok(format!("Added {status}.")),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

pub async fn remove_model(context: &NodeContext, name: &str) -> anyhow::Result<String> {
    context.control.synchronize_view().await.context("the model was not removed")?;
    let view = context.get_view();
    let model = view
        .find_added_model(name)
        .with_context(|| format!("no added model has the name {name:?}; see `layerpool model list`"))?;
    commit_selection(context, &model.name, None).await?;
    Ok(format!("Removed {}.", model.name))
}

fn check_name(view: &ControlView, name: &str) -> anyhow::Result<()> {
    let is_valid = (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control);
    ensure!(
        is_valid,
        "the name is {name:?}; expected 1 to {MAX_NAME_BYTES} bytes without control characters: set --name"
    );
    let mut workloads = view.workload.iter().chain(&view.requested_workload);
    ensure!(
        workloads.all(|workload| !workload.profile.name.eq_ignore_ascii_case(name)),
        "the default model has the name {name}: set --name"
    );
    let has_room = view.added_models.len() < MAX_MODEL_COUNT || view.find_added_model(name).is_some();
    ensure!(has_room, "the cluster has {MAX_MODEL_COUNT} added models, which is the limit");
    Ok(())
}

async fn commit_selection(
    context: &NodeContext,
    name: &str,
    selection: Option<(Arc<Workload>, SelectedSource)>,
) -> anyhow::Result<()> {
    let view = context.get_view();
    let revision = view.added_revision.create_successor();
    let first_revision = view.find_added_model(name).map_or(revision, |model| model.first_revision);
    let model = AddedModel { name: name.into(), revision, first_revision, selection };
    Ok(context.control.change_selection(SelectionChange::SetAddedModel(model.into())).await?)
}
