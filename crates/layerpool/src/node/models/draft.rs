//! What the `--draft` of a command selects.

use super::{ModelOptions, ModelRequest, OpenedModel, ShardSupply, download::HUB_OUTAGE_TIMEOUT};
use crate::node::defaults::resolve_cache_directory;
use anyhow::{Context, bail};
use layerpool_control::{DraftSelection, ModelSelection};
use layerpool_engine::build_profile;
use layerpool_hub::{ModelCache, inspect_model};
use layerpool_model::ModelMetadata;
use layerpool_types::{ContentHash, DraftModel};
use std::{sync::Arc, time::Duration};

/// The value of `--draft` that removes the draft model.
pub const NO_DRAFT: &str = "none";
const METADATA_TIMEOUT: Duration = Duration::from_secs(20);

impl ShardSupply {
    /// Sets the draft model of `selection` to `source`, which stays open while the result exists. Without a source, the
    /// current draft model remains if it has the vocabulary of `selection`.
    pub async fn select_draft(
        self: &Arc<Self>,
        selection: &mut ModelSelection,
        source: Option<&str>,
    ) -> anyhow::Result<Option<OpenedModel>> {
        let model = selection.workload.model;
        let Some(source) = source else {
            selection.draft = self.inherit_draft(model).await;
            return Ok(None);
        };
        if source == NO_DRAFT {
            return Ok(None);
        }
        // Nobody waits for an `up`, so it outlasts an outage of the hub like its download.
        let cache = match selection.source.as_ref().is_some_and(|source| source.start_request.is_some()) {
            true => self.build_cache(HUB_OUTAGE_TIMEOUT)?,
            false => ModelCache::new(resolve_cache_directory()?),
        };
        let opened = self.open_draft(model, source, cache).await.with_context(|| describe_refusal(source))?;
        let model = DraftModel { hash: opened.workload.model, profile: opened.workload.profile.clone() };
        selection.draft = Some(DraftSelection { model, source: opened.source.clone() }.into());
        Ok(Some(opened))
    }

    async fn open_draft(
        self: &Arc<Self>,
        model: ContentHash,
        source: &str,
        cache: ModelCache,
    ) -> anyhow::Result<OpenedModel> {
        let (served, location) = (self.fetch_metadata_with_timeout(model).await?, source.to_owned());
        let inspection = tokio::task::spawn_blocking(move || check_draft_source(&served, &location, &cache));
        self.read_unless_stalled(inspection).await???;
        self.open_request(&ModelRequest { source: source.to_owned(), options: ModelOptions::default() }, None).await
    }

    async fn inherit_draft(self: &Arc<Self>, model: ContentHash) -> Option<Arc<DraftSelection>> {
        let ModelSelection { workload, draft, .. } = self.context.get_view().model.as_ref()?.get_confirmed().clone();
        let draft = draft?;
        let check_models = async || {
            let served = self.fetch_metadata_with_timeout(model).await?;
            check_vocabulary(&served, &*self.fetch_metadata_with_timeout(draft.model.hash).await?)
        };
        if workload.model != model
            && let Err(error) = check_models().await
        {
            tracing::warn!("the new model does not keep the draft model {}: {error:#}", draft.model.profile.name);
            return None;
        }
        Some(draft)
    }

    async fn fetch_metadata_with_timeout(self: &Arc<Self>, model: ContentHash) -> anyhow::Result<Arc<ModelMetadata>> {
        let result = tokio::time::timeout(METADATA_TIMEOUT, self.fetch_metadata(model)).await;
        result.ok().context("no running machine supplies the vocabulary to compare")?
    }
}

pub(super) fn describe_refusal(source: &str) -> String {
    format!("cannot draft with {source}")
}

/// Reads no weights. Blocks.
pub(super) fn check_draft_source(served: &ModelMetadata, source: &str, cache: &ModelCache) -> anyhow::Result<()> {
    let (draft, _) = inspect_model(&source.parse()?, cache)?;
    anyhow::ensure!(
        !build_profile(&draft.header)?.has_state(),
        "the architecture {} has session state, which a draft model cannot rewind",
        draft.header.config.architecture
    );
    check_vocabulary(served, &draft)
}

fn check_vocabulary(served: &ModelMetadata, draft: &ModelMetadata) -> anyhow::Result<()> {
    let Some((id, texts)) = served.vocabulary.find_different_token(&draft.vocabulary) else { return Ok(()) };
    let [served_text, draft_text] = texts.map(String::from_utf8_lossy);
    let (served_name, draft_name) = (&served.header.name, &draft.header.name);
    bail!(
        "its vocabulary differs from the served model's: token {id} is {draft_text:?} in {draft_name} and \
         {served_text:?} in {served_name}; choose a small model of the same family"
    )
}
