//! A model source on this machine: opening it, serving its shards and requesting it of the cluster.

use super::{Node, data_directory::ModelRequest};
use crate::commands::{
    options::{resolve_cache_directory, resolve_context_tokens},
    progress::convert_progress,
};
use anyhow::{Context, ensure};
use layerpool_control::ControlError;
use layerpool_engine::build_profile;
use layerpool_model::{ModelCache, ModelSource, open_model, read_header};
use layerpool_planner::Workload;
use layerpool_types::ModelProfile;
use std::{sync::Arc, time::Duration};

pub const DEFAULT_SESSION_COUNT: u32 = 6;
const RETRY_DELAY: Duration = Duration::from_secs(1);

impl ModelRequest {
    /// Reads the model's header alone, and checks that the engine can run it as requested. Blocks.
    pub fn read_profile(&self) -> anyhow::Result<ModelProfile> {
        let header = read_header(&self.source.parse()?, &ModelCache::new(resolve_cache_directory()?))?;
        let profile = build_profile(&header)?;
        resolve_context_tokens(self.context_tokens, profile.context_limit)?;
        if let Some(stages) = &self.forced_placement {
            let (layer_count, expected_count) =
                (stages.iter().map(|stage| u64::from(stage.layer_count)).sum::<u64>(), profile.layers.len());
            ensure!(
                layer_count == expected_count as u64,
                "--placement has {layer_count} layers and the model has {expected_count}"
            );
            ensure!(stages.iter().all(|stage| stage.layer_count > 0), "--placement has a stage with layer_count 0");
        }
        Ok(profile)
    }
}

/// The text under which `source` is found again from any working directory.
pub fn format_absolute_source(source: &ModelSource) -> anyhow::Result<String> {
    Ok(match source {
        ModelSource::Path(path) => ModelSource::Path(std::path::absolute(path)?).to_string(),
        _ => source.to_string(),
    })
}

impl Node {
    /// Downloads or synthesizes the model if necessary, and lets peers fetch its shards from this node.
    pub async fn open_source(self: &Arc<Self>, request: ModelRequest) -> anyhow::Result<Workload> {
        let node = self.clone();
        let open_blocking = move || {
            let profile = Arc::new(request.read_profile()?);
            let report_progress = |progress| *node.source_progress.lock() = Some(convert_progress(progress));
            let cache = ModelCache::new(resolve_cache_directory()?);
            let model = open_model(&request.source.parse()?, &cache, &report_progress)?;
            let manifest = Arc::new(model.compute_manifest(&report_progress)?);
            let workload = Workload {
                model: manifest.compute_hash(),
                context_tokens: resolve_context_tokens(request.context_tokens, profile.context_limit)?,
                profile,
                session_count: request.session_count,
                forced_placement: request.forced_placement,
            };
            node.store.add_source(manifest, Arc::new(model))?;
            anyhow::Ok(workload)
        };
        let result = tokio::task::spawn_blocking(open_blocking).await?;
        *self.source_progress.lock() = None;
        result
    }

    /// Serves the source that `layerpool up` was given, or else the stored one. The cluster is asked for it only if the
    /// request is new or the cluster has no model: repeating the first command must not undo a later change of model.
    pub async fn resume_source(self: Arc<Self>, new_request: Option<ModelRequest>) -> anyhow::Result<()> {
        let stored_request = self.data_directory.get_settings().model;
        let Some(request) = new_request.or(stored_request.clone()) else { return Ok(()) };
        let is_new = stored_request.as_ref() != Some(&request);
        let opened = self.open_source(request.clone()).await.with_context(|| format!("cannot open {}", request.source));
        let mut views = self.control.watch_view();
        loop {
            let has_model = views.wait_for(|view| view.is_confirmed).await?.requested_workload.is_some();
            if has_model && !is_new {
                if let Err(error) = opened {
                    tracing::warn!("{error:#}; continuing with the shards that the cluster has");
                }
                return Ok(());
            }
            let Ok(workload) = &opened else { return opened.map(drop) };
            match self.control.set_model(workload.clone()).await {
                Ok(()) => {
                    return self.data_directory.update_settings(|settings| {
                        (settings.model, settings.replaced_model) = (Some(request), None);
                    });
                }
                Err(ControlError::Unavailable(_)) => tokio::time::sleep(RETRY_DELAY).await,
                Err(error) => return Err(error.into()),
            }
        }
    }
}
