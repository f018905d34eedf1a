//! Drafts the output of an equal, interrupted request. It can differ only if the model has changed since.

use super::{Draft, Drafter};
use layerpool_types::DrafterKind;
use std::collections::VecDeque;

pub struct RetryDrafter {
    remaining_tokens: VecDeque<u32>,
}

impl RetryDrafter {
    pub fn new(remaining_tokens: VecDeque<u32>) -> Self {
        Self { remaining_tokens }
    }
}

impl Drafter for RetryDrafter {
    fn get_kind(&self) -> DrafterKind {
        DrafterKind::Retry
    }

    fn get_draft(&self, _tokens: &[u32], index: usize) -> Option<Draft> {
        self.remaining_tokens.get(index).map(|&token| Draft { token, confidence: 1.0 })
    }

    fn record_token(&mut self, tokens: &[u32]) {
        if self.remaining_tokens.pop_front().as_ref() != tokens.last() {
            self.remaining_tokens = VecDeque::new();
        }
    }
}
