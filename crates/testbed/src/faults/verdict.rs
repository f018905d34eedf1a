//! The outcome of checking a history.

use super::checker::{Promise, Violation, check_history};
use super::history::History;
use crate::Reference;
use crate::load::Outcome;
use anyhow::Result;
use std::collections::BTreeSet;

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
    pub async fn judge_history(history: &History, reference: &Reference) -> Result<Self> {
        let mut violations = check_history(history);
        let mismatches = reference.find_mismatches(&history.requests).await?;
        violations.extend(mismatches.into_iter().map(|detail| Violation { promise: Promise::ExactOutput, detail }));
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
