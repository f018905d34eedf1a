//! The model arguments of a command, and the workload that they describe.

use super::draft::{NO_DRAFT, check_draft_source, describe_refusal};
use crate::node::defaults::{
    DEFAULT_SESSION_COUNT, check_session_count, resolve_cache_directory, resolve_context_tokens,
};
use anyhow::{Context, ensure};
use layerpool_engine::build_profile;
use layerpool_hub::{ModelCache, ModelSource, inspect_model};
use layerpool_planner::{ForcedStage, Workload};
use layerpool_types::{ContentHash, ModelProfile, Share};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ModelRequest {
    /// A `ModelSource`, with an absolute path.
    pub source: String,
    pub options: ModelOptions,
}

/// `None` stands for an omitted option.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ModelOptions {
    pub session_count: Option<u32>,
    pub context_tokens: Option<u32>,
    pub forced_placement: Option<Vec<ForcedStage>>,
    /// Like `ModelRequest::source`, or `NO_DRAFT`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub draft: Option<String>,
}

impl ModelRequest {
    /// Settings and the control state store this hash to recognize a repeated `up`, so an option that a later release
    /// adds is hashed only where it is set.
    pub fn compute_hash(&self) -> ContentHash {
        #[derive(Serialize)]
        struct HashInput<'a, Fields> {
            fields: Fields,
            #[serde(skip_serializing_if = "Option::is_none")]
            draft: Option<&'a str>,
            #[serde(skip_serializing_if = "Vec::is_empty")]
            shares: Vec<(usize, Share)>,
        }
        let ModelOptions { session_count, context_tokens, forced_placement, draft } = &self.options;
        let stages = (forced_placement.as_ref())
            .map(|stages| Vec::from_iter(stages.iter().map(|stage| (&stage.node, stage.layer_count))));
        let shares = forced_placement.iter().flatten().map(|stage| stage.share).enumerate();
        ContentHash::hash_value(&HashInput {
            fields: (&self.source, session_count, context_tokens, stages),
            draft: draft.as_deref(),
            shares: shares.filter(|(_, share)| !share.is_whole()).collect(),
        })
    }

    /// Reads the model's header alone, and checks that the engine can run it as requested. Returns the workload, whose
    /// model hash is zero, and whether the weights are still on a hub. Blocks.
    pub fn inspect_source(&self) -> anyhow::Result<(Workload, bool)> {
        self.inspect_through_cache(&ModelCache::new(resolve_cache_directory()?))
    }

    /// Runs `inspect_source` on a blocking thread.
    pub async fn read_workload(self) -> anyhow::Result<(Workload, bool)> {
        tokio::task::spawn_blocking(move || self.inspect_source()).await?
    }

    pub(super) fn inspect_through_cache(&self, cache: &ModelCache) -> anyhow::Result<(Workload, bool)> {
        let (metadata, is_remote) = inspect_model(&self.source.parse()?, cache)?;
        refuse_embedding_model(&metadata.header)?;
        if let Some(source) = self.options.draft.as_deref().filter(|&source| source != NO_DRAFT) {
            check_draft_source(&metadata, source, cache).with_context(|| describe_refusal(source))?;
        }
        let profile = build_profile(&metadata.header)?;
        drop(metadata);
        layerpool_platform::release_free_heap();
        Ok((self.options.build_workload(ContentHash([0; 32]), profile.into(), None)?, is_remote))
    }
}

pub fn refuse_embedding_model(header: &layerpool_model::ModelHeader) -> anyhow::Result<()> {
    let name = &header.name;
    ensure!(
        header.config.text_encoder.is_none(),
        "{name} is an embedding model or a reranker, which only `layerpool model add` accepts"
    );
    Ok(())
}

impl ModelOptions {
    /// An omitted session count or context is that of `inherited`, or else the default.
    pub fn build_workload(
        &self,
        model: ContentHash,
        profile: Arc<ModelProfile>,
        inherited: Option<&Workload>,
    ) -> anyhow::Result<Workload> {
        if let Some(stages) = &self.forced_placement {
            let (layer_count, expected_count) = (ForcedStage::sum_layer_counts(stages), profile.layers.len());
            ensure!(
                layer_count == expected_count as u64,
                "--placement has {layer_count} layers and the model has {expected_count}"
            );
            ensure!(stages.iter().all(|stage| stage.layer_count > 0), "--placement has a stage with layer_count 0");
        }
        let session_count = self.session_count.or(inherited.map(|workload| workload.session_count));
        let inherited_tokens = inherited.map(|workload| workload.context_tokens.min(profile.context_limit));
        Ok(Workload {
            model,
            context_tokens: resolve_context_tokens(self.context_tokens.or(inherited_tokens), profile.context_limit)?,
            session_count: check_session_count(session_count.unwrap_or(DEFAULT_SESSION_COUNT))?,
            profile,
            forced_placement: self.forced_placement.clone(),
        })
    }
}

/// The text under which `source` is found again from any working directory.
pub fn format_absolute_source(source: &ModelSource) -> anyhow::Result<String> {
    let mut source = source.clone();
    if let Some(path) = source.get_path_mut() {
        *path = std::path::absolute(&path)?;
    }
    Ok(source.to_string())
}

/// The value of `ModelOptions::draft` for the text of `--draft`.
pub fn parse_draft_source(text: &str) -> anyhow::Result<String> {
    if text.trim().eq_ignore_ascii_case(NO_DRAFT) {
        Ok(NO_DRAFT.into())
    } else {
        format_absolute_source(&text.parse()?)
    }
}
