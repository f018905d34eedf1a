//! The outcome of checking a history.

use super::checker::{Promise, Violation, check_history};
use super::history::History;
use crate::load::{Outcome, RequestRecord};
use crate::{ClusterOptions, Reference, Testbed};
use anyhow::Result;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Debug, Default)]
pub struct Verdict {
    pub violations: Vec<Violation>,
    pub request_count: usize,
    pub completed_count: usize,
    /// Streams that ended with an error after they had delivered text.
    pub interrupted_count: usize,
    pub token_count: usize,
    pub plan_count: usize,
}

impl Verdict {
    /// Compares each request with the reference of its plan's model. `options` has the model that the cluster starts with.
    pub async fn judge_history(history: &History, testbed: &Testbed, options: &ClusterOptions) -> Result<Self> {
        let mut violations = check_history(history);
        for ((model, context_tokens), records) in group_distinct_records(history, options) {
            let options = ClusterOptions { model: model.to_owned(), context_tokens, ..options.clone() };
            let mismatches = Reference::start_processes(testbed, &options, 2).await?.find_mismatches(&records).await?;
            violations.extend(mismatches.into_iter().map(|detail| Violation { promise: Promise::ExactOutput, detail }));
        }
        let requests = history.requests.iter();
        Ok(Self {
            violations,
            request_count: requests.len(),
            completed_count: requests.clone().filter(|record| record.outcome == Outcome::Completed).count(),
            interrupted_count: requests.clone().filter(|record| record.has_failed() && !record.text.is_empty()).count(),
            token_count: requests.map(|record| record.chunk_times.len()).sum(),
            plan_count: history.plans.iter().map(|plan| plan.epoch).collect::<BTreeSet<_>>().len(),
        })
    }

    pub fn merge_verdict(&mut self, other: Self) {
        self.violations.extend(other.violations);
        self.request_count += other.request_count;
        self.completed_count += other.completed_count;
        self.interrupted_count += other.interrupted_count;
        self.token_count += other.token_count;
        self.plan_count += other.plan_count;
    }
}

/// By source and context. Of equal responses to one request, only the first needs a comparison.
fn group_distinct_records<'a>(
    history: &'a History,
    options: &'a ClusterOptions,
) -> BTreeMap<(&'a str, u32), Vec<RequestRecord>> {
    let (mut groups, mut known_responses) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
    for record in &history.requests {
        let model = history.find_request_model(record).map(|model| (model.source.as_str(), model.context_tokens));
        let model = model.unwrap_or((&options.model, options.context_tokens));
        let counts = record.usage.map(|usage| (usage.prompt_tokens, usage.completion_tokens));
        let RequestRecord { request, text, logprobs, finish_reason, outcome, .. } = record;
        if known_responses.insert(format!("{:?}", (model, request, text, logprobs, finish_reason, outcome, counts))) {
            groups.entry(model).or_default().push(record.clone());
        }
    }
    groups
}

impl std::fmt::Display for Verdict {
    /// The counts, then the first violations of each promise.
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { violations, request_count, completed_count, interrupted_count, token_count, plan_count } = self;
        write!(formatter, "{request_count} requests ({completed_count} completed, {interrupted_count} interrupted), ")?;
        write!(formatter, "{token_count} tokens, {plan_count} plans, {} violations", violations.len())?;
        for promise in violations.iter().map(|violation| violation.promise).collect::<BTreeSet<_>>() {
            for violation in violations.iter().filter(|violation| violation.promise == promise).take(3) {
                write!(formatter, "\n  VIOLATION {promise:?}: {:.1200}", violation.detail)?;
            }
        }
        Ok(())
    }
}
