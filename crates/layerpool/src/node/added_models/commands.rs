//! `layerpool model add` and `layerpool model remove`.

use super::{AddedModels, capacity::check_replacement, running_commands::RunningCommand, status::describe_model};
use crate::node::{
    context::NodeContext,
    defaults::resolve_cache_directory,
    model_names::get_workload_key,
    models::ModelRequest,
    name_confirmation::{format_notice_prefix, wait_for_confirmation},
    names::DisplayNames,
};
use anyhow::{Context, bail, ensure};
use layerpool_api::ClusterState;
use layerpool_control::{
    AddedModel, ChainSummary, ControlError, ControlView, Revision, SelectedSource, SelectionChange, Workload,
};
use layerpool_hub::{ModelCache, inspect_model};
use layerpool_types::ModelNameHash;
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

impl AddedModels {
    /// Returns once the model serves, or has to wait for room.
    pub async fn add_model(&self, request: ModelRequest, name: Option<String>) -> anyhow::Result<String> {
        let result = self.run_addition(request, name).await;
        self.worker.shards.reconcile_sources();
        result
    }

    async fn run_addition(&self, mut request: ModelRequest, name: Option<String>) -> anyhow::Result<String> {
        let (context, command) = (&self.worker.context, self.running_commands.start_command(name.as_deref()));
        let start = CommandStart::synchronize_view(context).await.context("the model was not added")?;
        let (source, cache) = (request.source.parse()?, ModelCache::new(resolve_cache_directory()?));
        let inspection = tokio::task::spawn_blocking(move || inspect_model(&source, &cache));
        let header = self.worker.shards.read_unless_stalled(inspection).await??;
        let header = header.with_context(|| format!("cannot open {}", request.source))?.0.header;
        let (view, name) = (context.get_view(), name.unwrap_or(header.name).trim().to_owned());
        command.set_name(&name);
        check_name(&view, &name)?;
        let options = &mut request.options;
        options.session_count.get_or_insert(1);
        options.context_tokens =
            options.context_tokens.or(header.config.text_encoder.map(|encoder| encoder.default_context));
        let opened = self.worker.shards.open_request(&request, view.workload.as_deref()).await;
        let opened = opened.with_context(|| format!("cannot open {}", request.source))?;
        let selection = (opened.workload.clone().into(), opened.source.clone());
        let notice_prefix = format_notice_prefix("add", Some(&request.source));
        commit_selection(context, command, &start, &notice_prefix, &name, Some(selection)).await?;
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

    pub async fn remove_model(&self, name: &str) -> anyhow::Result<String> {
        let (context, command) = (&self.worker.context, self.running_commands.start_command(Some(name)));
        let start = CommandStart::synchronize_view(context).await.context("the model was not removed")?;
        let model = (start.view.find_added_model(name))
            .with_context(|| format!("no added model has the name {name:?}; see `layerpool model list`"))?;
        commit_selection(context, command, &start, &format_notice_prefix("remove", Some(name)), &model.name, None)
            .await?;
        Ok(format!("Removed {}.", model.name))
    }
}

/// The state in which a command started.
struct CommandStart {
    view: Arc<ControlView>,
    /// The command's own. It precedes that of any command which starts during this one's download.
    revision: Revision,
}

impl CommandStart {
    async fn synchronize_view(context: &NodeContext) -> Result<Self, ControlError> {
        context.control.synchronize_view().await?;
        let view = context.get_view();
        Ok(Self { revision: view.get_added_revision().create_successor(), view })
    }
}

fn find_revision(view: &ControlView, name: ModelNameHash) -> Option<Revision> {
    view.added_revisions.iter().find(|(other_name, _)| *other_name == name).map(|(_, revision)| *revision)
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

fn check_addition(context: &NodeContext, view: &ControlView, name: &str, workload: &Workload) -> anyhow::Result<()> {
    check_name(view, name)?;
    // Requests are routed by the model's hash.
    for other in view.added_models.iter().filter(|other| other.workload.model == workload.model) {
        ensure!(other.name.eq_ignore_ascii_case(name), "this model is already added as {}", other.name);
    }
    view.find_added_model(name).map_or(Ok(()), |replaced| check_replacement(context, view, replaced, workload))
}

/// Succeeds once no chain can answer for `name` with another model. `selection` is `None` for a removal.
async fn commit_selection(
    context: &NodeContext,
    command: RunningCommand<'_>,
    start: &CommandStart,
    notice_prefix: &str,
    name: &str,
    selection: Option<(Arc<Workload>, SelectedSource)>,
) -> anyhow::Result<()> {
    let (name_hash, key) =
        (ModelNameHash::new(name), selection.as_ref().map(|(workload, _)| get_workload_key(workload)));
    let is_affected = |chain: &ChainSummary| match chain.added_name {
        Some(chain_name) if chain_name == name_hash => Some(chain.model) != key,
        // These chains answer for every name that their state lacks.
        chain_name => key.is_some() && (chain_name.is_none() || chain.is_embedding_model),
    };
    command.wait_for_later_commands().await?;
    context.control.synchronize_view().await.context("nothing was changed")?;
    let view = context.get_view();
    ensure!(
        find_revision(&view, name_hash) == find_revision(&start.view, name_hash),
        "nothing was changed, because another command has changed {name} since this one started"
    );
    selection.iter().try_for_each(|(workload, _)| check_addition(context, &view, name, workload))?;
    // A new name follows the existing ones, including those that were added during this command.
    let last_position = view.added_models.iter().map(|model| model.first_revision).max().unwrap_or_default();
    let first_revision =
        view.find_added_model(name).map_or_else(|| last_position.create_successor(), |model| model.first_revision);
    let model = AddedModel {
        name: name.into(),
        revision: start.revision,
        first_revision,
        selection,
        known_revisions: [].into(),
    };
    context.control.change_selection(SelectionChange::SetAddedModel(model.into())).await?;
    drop(command);
    let is_replaced = |view: &ControlView| find_revision(view, name_hash) != Some(start.revision);
    wait_for_confirmation(context, notice_prefix, name_hash, is_affected, is_replaced).await?;
    ensure!(!is_replaced(&context.get_view()), "another command has removed or replaced {name}");
    Ok(())
}
