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
use tokio::sync::oneshot;
use tokio::time::timeout;

const QUEUE_TIMEOUT: Duration = Duration::from_secs(30);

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
        let permits = timeout(QUEUE_TIMEOUT, self.0.acquire_permits(request.generation.user_key)).await;
        let permits = permits.map_err(|_| GenerationError::QueueFull)?;
        let (model, grammar, (sender, receiver)) = (request.model.clone(), grammar.clone(), oneshot::channel());
        tokio::task::spawn_blocking(move || {
            let result = model.grammar_compiler.compile_grammar_until(&grammar, &|| sender.is_closed()).map(drop);
            drop(permits);
            _ = sender.send(result);
        });
        let result = receiver.await.map_err(convert_failure)?;
        result.map_err(|error| match error {
            GrammarError::Invalid(_) => build_schema_error(request.schema_parameter_name, error),
            GrammarError::WorkerUnavailable(_) => {
                ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", error.to_string())
            }
        })
    }
}
