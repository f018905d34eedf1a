//! Holds the drafts that another thread or node has computed. They may be late, lost or outdated.

use super::{Draft, Drafter};
use layerpool_types::DrafterKind;
use serde::{Deserialize, Serialize};

/// Consecutive drafts from `start_position` on, which assume `previous_token` at the position before it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DraftRun {
    pub start_position: u32,
    pub previous_token: u32,
    pub drafts: Vec<Draft>,
}

impl DraftRun {
    /// The token that the run assumes or predicts at the position before `end_position`.
    fn get_token_before(&self, end_position: u32) -> Option<u32> {
        match end_position.checked_sub(self.start_position)? {
            0 => Some(self.previous_token),
            count => Some(self.drafts.get(count as usize - 1)?.token),
        }
    }

    fn contradicts_tokens(&self, tokens: &[u32]) -> bool {
        let own_tokens = [self.previous_token].into_iter().chain(self.drafts.iter().map(|draft| draft.token));
        let known_tokens = tokens.iter().skip((self.start_position as usize).saturating_sub(1));
        own_tokens.zip(known_tokens).any(|(own, &known)| own != known)
    }
}

pub struct RemoteDrafter {
    kind: DrafterKind,
    /// Oldest first. None contradicts a known token. A run can overtake its `previous_token`, and then waits for it.
    runs: Vec<DraftRun>,
}

impl RemoteDrafter {
    pub fn new(kind: DrafterKind) -> Self {
        Self { kind, runs: Vec::new() }
    }

    /// Of the runs whose `previous_token` is known, only the newest remains.
    fn remove_outdated_runs(&mut self, tokens: &[u32]) {
        self.runs.retain(|run| {
            run.start_position as usize + run.drafts.len() >= tokens.len() && !run.contradicts_tokens(tokens)
        });
        let mut started_count = self.runs.iter().filter(|run| run.start_position as usize <= tokens.len()).count();
        self.runs.retain(|run| {
            let has_started = run.start_position as usize <= tokens.len();
            started_count -= usize::from(has_started);
            !has_started || started_count == 0
        });
    }
}

impl Drafter for RemoteDrafter {
    fn get_kind(&self) -> DrafterKind {
        self.kind
    }

    fn get_draft(&self, tokens: &[u32], index: usize) -> Option<Draft> {
        let run = self.runs.iter().find(|run| run.start_position as usize <= tokens.len())?;
        run.drafts.get(tokens.len() - run.start_position as usize + index).copied()
    }

    fn record_token(&mut self, tokens: &[u32]) {
        self.remove_outdated_runs(tokens);
    }

    fn receive_drafts(&mut self, tokens: &[u32], run: DraftRun) {
        if run.contradicts_tokens(tokens) {
            return;
        }
        let mut runs = self.runs.iter_mut();
        match runs.rfind(|earlier| earlier.get_token_before(run.start_position) == Some(run.previous_token)) {
            Some(earlier) => {
                earlier.drafts.splice((run.start_position - earlier.start_position) as usize.., run.drafts);
            }
            None => self.runs.push(run),
        }
        self.remove_outdated_runs(tokens);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `tokens` begins with the previous token.
    fn build_run(start_position: u32, tokens: &[u32]) -> DraftRun {
        let drafts = tokens[1..].iter().map(|&token| Draft { token, confidence: 0.5 }).collect();
        DraftRun { start_position, previous_token: tokens[0], drafts }
    }

    fn list_tokens(drafter: &RemoteDrafter, tokens: &[u32]) -> Vec<u32> {
        (0..).map_while(|index| Some(drafter.get_draft(tokens, index)?.token)).collect()
    }

    #[test]
    fn runs_extend_and_replace_drafts_unless_they_contradict_a_known_token() {
        let (mut drafter, tokens) = (RemoteDrafter::new(DrafterKind::DraftModel), [10, 11, 12]);
        for (run, expected) in [
            (build_run(2, &[11, 12, 13]), vec![13]),
            (build_run(4, &[13, 14, 15]), vec![13, 14, 15]),
            (build_run(4, &[13, 24]), vec![13, 24]),
            (build_run(2, &[11, 99, 13]), vec![13, 24]),
            (build_run(5, &[14, 15]), vec![13, 24]),
        ] {
            drafter.receive_drafts(&tokens, run);
            assert_eq!(list_tokens(&drafter, &tokens), expected);
        }
    }

    #[test]
    fn run_that_overtakes_a_rejection_waits_for_it() {
        let mut drafter = RemoteDrafter::new(DrafterKind::PredictionLayer);
        for run in [build_run(1, &[10, 99, 98]), build_run(2, &[11, 12]), build_run(3, &[12, 13])] {
            drafter.receive_drafts(&[10], run);
        }
        assert_eq!(list_tokens(&drafter, &[10]), [99, 98]);
        drafter.record_token(&[10, 11]);
        assert_eq!(list_tokens(&drafter, &[10, 11]), [12, 13]);
        drafter.record_token(&[10, 11, 50]);
        assert_eq!(drafter.runs, []);
    }
}
