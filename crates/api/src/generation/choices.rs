//! The completions of one request. With `n` above 1, each is a request of its own for the chain, which computes their
//! common prompt once.

use super::completion::{Completion, Output, Update};
use crate::error::ApiError;
use futures::future::select_all;

/// Dropping it cancels all completions.
pub struct Choices {
    completions: Vec<Completion>,
    /// Those without a stop reason, in the order in which they are polled next.
    open_indexes: Vec<usize>,
    /// Of the latest update.
    current_index: usize,
}

impl Choices {
    /// `completions` is not empty. All get the id of the first.
    pub fn new(mut completions: Vec<Completion>) -> Self {
        let (id, created_unix_seconds) = (completions[0].id.clone(), completions[0].created_unix_seconds);
        completions.iter_mut().enumerate().for_each(|(index, completion)| completion.choice_index = index);
        Self { open_indexes: (0..completions.len()).collect(), completions, current_index: 0 }
            .with_id(&id, created_unix_seconds)
    }

    /// The client must not have known `id` when it wrote the request.
    pub fn with_id(mut self, id: &str, created_unix_seconds: u64) -> Self {
        for completion in &mut self.completions {
            (completion.id, completion.created_unix_seconds) = (id.to_owned(), created_unix_seconds);
        }
        self
    }

    /// The one that the latest update belongs to.
    pub fn get_current(&self) -> &Completion {
        &self.completions[self.current_index]
    }

    pub fn get_completions(&self) -> &[Completion] {
        &self.completions
    }

    /// One that has no stop reason yet.
    pub fn find_open_completion(&self) -> Option<&Completion> {
        self.open_indexes.iter().min().map(|&index| &self.completions[index])
    }

    pub fn has_ended(&self) -> bool {
        self.open_indexes.is_empty()
    }

    /// Waits for the next update of any completion. It is safe to cancel, and must not be called after an error, or once
    /// `has_ended`.
    pub async fn receive_update(&mut self) -> Result<Update, ApiError> {
        let mut completions = Vec::from_iter(self.completions.iter_mut().map(Some));
        let open_completions = self.open_indexes.iter().filter_map(|&index| completions[index].take());
        let (update, position, _) = select_all(open_completions.map(|each| Box::pin(each.receive_update()))).await;
        self.current_index = self.open_indexes.remove(position);
        if !matches!(update, Ok(Update::Output(Output { stop_reason: Some(_), .. }))) {
            self.open_indexes.push(self.current_index);
        }
        update
    }
}
