//! Compiles a request's grammar before the request takes a slot, so that the last stage is not the first to find a
//! fault. This can take seconds, and so has a queue apart from the parser threads.

use super::body::FairSemaphore;
use crate::error::ApiError;
use crate::generation::{ValidRequest, build_schema_error};
use crate::routes::convert_failure;
use axum::http::StatusCode;
use layerpool_model::GrammarError;
use layerpool_types::GenerationError;
use std::time::Duration;
use tokio::{sync::oneshot, time::timeout};

/// The response has not begun, so it sends no keep-alive. With one check, this stays below the promised 120 s of silence.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(100);

pub struct GrammarQueue(FairSemaphore);

impl Default for GrammarQueue {
    fn default() -> Self {
        Self(FairSemaphore::new(2, 1))
    }
}

impl GrammarQueue {
    /// Dropping the future stops the compilation.
    pub async fn check_grammar(&self, request: &ValidRequest) -> Result<(), ApiError> {
        let Some(grammar) = &request.generation.sampling.grammar else { return Ok(()) };
        let (model, grammar) = (request.model.clone(), grammar.clone());
        let check = move |is_cancelled: &dyn Fn() -> bool| model.grammar_compiler.check_grammar(&grammar, is_cancelled);
        let result = self.run_check(request.generation.user_key, check).await?;
        result.map_err(|error| match error {
            GrammarError::Invalid(_) => build_schema_error(request.schema_parameter_name, error),
            GrammarError::WorkerUnavailable(_) => {
                ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", error.to_string())
            }
        })
    }

    /// The argument of `check` returns true once the future has been dropped.
    async fn run_check<T: Send + 'static>(
        &self,
        user_key: u64,
        check: impl FnOnce(&dyn Fn() -> bool) -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        let permits = timeout(QUEUE_TIMEOUT, self.0.acquire_permits(user_key)).await;
        let permits = permits.map_err(|_| GenerationError::QueueFull)?;
        let (sender, receiver) = oneshot::channel();
        tokio::task::spawn_blocking(move || {
            let result = check(&|| sender.is_closed());
            drop(permits);
            _ = sender.send(result);
        });
        receiver.await.map_err(convert_failure)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn check_waits_for_the_earlier_check_of_its_caller_for_less_than_two_minutes() {
        for (seconds, expected) in [(90, Some(2)), (110, None)] {
            let (queue, (sender, receiver)) = (GrammarQueue::default(), std::sync::mpsc::channel());
            let first_check = queue.run_check(0, move |_| receiver.recv().unwrap());
            let end_first_check = async {
                tokio::time::advance(Duration::from_secs(seconds)).await;
                tokio::task::yield_now().await;
                sender.send(1).unwrap();
            };
            let (first, second, ()) = tokio::join!(biased; first_check, queue.run_check(0, |_| 2), end_first_check);
            assert_eq!([first.ok(), second.ok()], [Some(1), expected]);
        }
    }
}
