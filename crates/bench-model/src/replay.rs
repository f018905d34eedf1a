//! Builds the file of a `replay:` draft model.

use crate::read_answers;
use anyhow::{Context, Result, ensure};
use layerpool_model::{PresetVariant, ReplayFile};
use layerpool_types::{DraftOutcome, DraftReplay};
use std::path::{Path, PathBuf};

/// `record_paths` have answers of a synthetic model with the vocabulary of `model`.
pub fn build_replay(model: PresetVariant, record_paths: &[PathBuf], outcome_path: &Path) -> Result<ReplayFile> {
    let read_outcomes = || anyhow::Ok(serde_json::from_slice(&std::fs::read(outcome_path)?)?);
    let outcomes: Vec<DraftOutcome> =
        read_outcomes().with_context(|| format!("cannot read the outcomes in {}", outcome_path.display()))?;
    ensure!(!outcomes.is_empty(), "{} has no outcome", outcome_path.display());
    let (opened_model, mut answers) = (model.get_spec().open_model()?, Vec::new());
    for path in record_paths {
        answers.extend(read_answers(path, &opened_model)?);
    }
    let answers = answers.into_iter().map(|answer| (answer.request.sampling.seed, answer.tokens));
    Ok(ReplayFile { model, replay: DraftReplay::new(answers, outcomes) })
}
