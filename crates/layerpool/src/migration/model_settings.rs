//! Converts the settings with which the released versions tracked model sources.
//!
//! The control state of those versions names no source. Each node's latest source therefore becomes its copy, which
//! supplies the committed model after a comparison of samples.

use super::settings::ReleasedSettings;
use crate::node::models::{ModelOptions, ModelRequest, ModelSettings, UnfinishedStart};
use layerpool_control::Revision;
use layerpool_planner::ForcedStage;
use layerpool_types::ContentHash;
use serde::{Deserialize, de::IgnoredAny};

#[derive(Default, Deserialize)]
#[serde(default)]
struct ReleasedSources {
    model: Option<ReleasedRequest>,
    is_creator: bool,
    is_model_copy: bool,
    additional_copy: Option<ReleasedRequest>,
    /// The first element is the hash with which the cluster last served `model`.
    source_models: Vec<ContentHash>,
    pending_sources: Vec<(ReleasedRequest, IgnoredAny)>,
    draining_sources: Vec<ReleasedRequest>,
    /// The arguments of the last `up`, if they are not `model`.
    replaced_model: Option<ReleasedRequest>,
    is_session_count_omitted: bool,
    unfinished_change: Option<(ReleasedStart, IgnoredAny)>,
    /// From `store_replaced_revision`. `None` if another command has overtaken `unfinished_change`.
    replaced_revision: Option<Revision>,
}

#[derive(Clone, Deserialize)]
struct ReleasedRequest {
    source: String,
    session_count: u32,
    context_tokens: Option<u32>,
    forced_placement: Option<Vec<ForcedStage>>,
}

#[derive(Deserialize)]
struct ReleasedStart {
    request: ReleasedRequest,
    session_count: Option<u32>,
}

impl ReleasedRequest {
    /// `session_count` is the option of the command. The field of that name also holds a default.
    fn convert_request(self, session_count: Option<u32>) -> ModelRequest {
        let Self { source, context_tokens, forced_placement, .. } = self;
        ModelRequest { source, options: ModelOptions { session_count, context_tokens, forced_placement, draft: None } }
    }
}

pub fn convert_model_settings(settings: &ReleasedSettings) -> anyhow::Result<ModelSettings> {
    let released = ReleasedSources::deserialize(settings)?;
    let change = released.unfinished_change.and_then(|(ReleasedStart { request, session_count }, _)| {
        let source = &request.source;
        if released.replaced_revision.is_none() {
            tracing::warn!(
                "another command has overtaken the change to {source}; `layerpool model set {source}` repeats it"
            );
        }
        Some(UnfinishedStart::new(request.convert_request(session_count), Some(released.replaced_revision?)))
    });
    let start_request = released.replaced_model.clone().or(released.model.clone()).map(|request| {
        let session_count = Some(request.session_count).filter(|_| !released.is_session_count_omitted);
        request.convert_request(session_count)
    });
    // With the default revision, the command takes effect only if the cluster still has no model.
    let may_be_unfinished =
        released.is_creator && released.replaced_model.is_none() && released.source_models.is_empty();
    let first_request = start_request.clone().filter(|_| may_be_unfinished);
    let pending_sources = released.pending_sources.into_iter().map(|(request, _)| request);
    let own_source = released.model.clone().filter(|_| !released.is_model_copy);
    let sources = released.draining_sources.into_iter().chain(own_source).chain(pending_sources);
    Ok(ModelSettings {
        start_request,
        committed_start: None,
        unfinished_start: change
            .or(first_request.map(|request| UnfinishedStart::new(request, Some(Revision::default())))),
        copied_model: released.source_models.first().copied().filter(|_| released.additional_copy.is_none()),
        copy: released.additional_copy.or(released.model).map(|request| request.source),
        sources: sources.map(|request| request.source).collect(),
        ..ModelSettings::default()
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[test]
    fn every_source_remains_and_the_first_command_counts_as_repeated() {
        let build_request = |source| json!({"source": source, "session_count": 6});
        let model = ContentHash([1; 32]);
        let released = json!({
            "is_creator": true, "replaced_model": build_request("first"), "model": build_request("served"),
            "source_models": [model], "pending_sources": [[build_request("pending"), model]],
            "draining_sources": [build_request("draining")],
        });
        let settings = convert_model_settings(released.as_object().unwrap()).unwrap();
        assert_eq!((settings.copy.as_deref(), settings.copied_model), (Some("served"), Some(model)));
        assert_eq!(settings.sources, ["draining", "served", "pending"]);
        assert_eq!(settings.unfinished_start, None);
        assert!(settings.is_repeated(&ModelRequest { source: "first".into(), options: ModelOptions::default() }));
    }
}
