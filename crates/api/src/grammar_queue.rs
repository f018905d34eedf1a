//! Compiles a request's grammar before the request takes a slot, so that the last stage is not the first to find a
//! fault. This can take seconds, and so has a queue apart from the parser threads.

use crate::body_queue::FairSemaphore;
use crate::error::{ApiError, convert_failure};
use crate::request::{ValidRequest, build_schema_error};
use axum::http::StatusCode;
use layerpool_grammar::GrammarError;
use layerpool_types::GenerationError;
use std::{sync::Arc, time::Duration};
use tokio::{sync::oneshot, time::timeout};

/// Applies to whole responses, which send no keep-alive meanwhile. A stream does, and after its status line an SDK would
/// not retry a refusal.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(100);

pub struct GrammarQueue(FairSemaphore);

impl Default for GrammarQueue {
    fn default() -> Self {
        Self(FairSemaphore::new(2, 1))
    }
}

impl GrammarQueue {
    /// Dropping the future stops the compilation.
    pub fn check_grammar(
        self: Arc<Self>,
        request: &ValidRequest,
    ) -> impl Future<Output = Result<(), ApiError>> + use<> {
        let &ValidRequest { is_streamed, schema_parameter_name, .. } = request;
        let (model, user_key) = (request.model.clone(), request.generation.user_key);
        let (grammar, scope) = (request.generation.sampling.grammar.as_ref(), request.generation.cache_scope.0);
        let grammar = grammar.filter(|grammar| !model.grammar_compiler.has_passed_check(grammar, &scope)).cloned();
        async move {
            let Some(grammar) = grammar else { return Ok(()) };
            let check = move |is_cancelled: &dyn Fn() -> bool| {
                model.grammar_compiler.check_grammar(&grammar, &scope, is_cancelled)
            };
            self.run_check(user_key, is_streamed, check).await?.map_err(|error| match error {
                GrammarError::Invalid(_) => build_schema_error(schema_parameter_name, error),
                GrammarError::WorkerUnavailable(_) | GrammarError::InsufficientMemory { .. } => {
                    ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", error.to_string())
                }
            })
        }
    }

    /// The argument of `check` returns true once the future has been dropped.
    async fn run_check<T: Send + 'static>(
        &self,
        user_key: u64,
        is_streamed: bool,
        check: impl FnOnce(&dyn Fn() -> bool) -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        let queue_timeout = if is_streamed { Duration::MAX } else { QUEUE_TIMEOUT };
        let permits = timeout(queue_timeout, self.0.acquire_permits(user_key)).await;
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

    #[test]
    fn passed_check_is_known_only_within_its_scope() {
        let model = layerpool_model::SyntheticSpec::build_small("llama").open_model().unwrap();
        let tokenizer = layerpool_tokenizer::Tokenizer::new(&model.get_metadata().vocabulary).unwrap();
        let (compiler, grammar) = (layerpool_grammar::GrammarCompiler::new(tokenizer.into()), "start: /a+/");
        compiler.check_grammar(grammar, &[1; 32], &|| false).unwrap();
        assert_eq!([[1; 32], [2; 32]].map(|scope| compiler.has_passed_check(grammar, &scope)), [true, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_whole_response_has_a_timeout_behind_the_earlier_check_of_its_caller() {
        let refusal = Err((StatusCode::TOO_MANY_REQUESTS, "queue_full"));
        for (is_streamed, seconds, expected) in [(false, 90, Ok(2)), (false, 110, refusal), (true, 3600, Ok(2))] {
            let (queue, (sender, receiver)) = (GrammarQueue::default(), std::sync::mpsc::channel());
            let first_check = queue.run_check(0, false, move |_| receiver.recv().unwrap());
            let second_check = queue.run_check(0, is_streamed, |_| 2);
            let end_first_check = async {
                tokio::time::advance(Duration::from_secs(seconds)).await;
                tokio::task::yield_now().await;
                sender.send(1).unwrap();
            };
            let (first, second, ()) = tokio::join!(biased; first_check, second_check, end_first_check);
            assert_eq!((first.ok(), second.map_err(|error| (error.status, error.code))), (Some(1), expected));
        }
    }
}
