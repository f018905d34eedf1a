//! A request that still waits when the model or its context changes is parsed and tokenized again.

use crate::added_models::select_model;
use crate::attachments::{AttachmentSyntax, ResolvedBody};
use crate::caller::Caller;
use crate::error::ApiError;
use crate::intake::{RequestSize, resolve_and_parse_body};
use crate::model_name::read_model_name;
use crate::open_requests::OpenRequest;
use crate::request::{Request, ValidRequest};
use crate::state::ApiState;
use crate::{ModelUse, ServedModel};
use axum::body::Bytes;
use axum::http::StatusCode;
use layerpool_types::{GenerationError, GenerationEvent};
use serde_json::Number;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

/// A chain may report a change of model this long before the backend does.
const MODEL_CHANGE_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_RESUBMISSION_COUNT: u32 = 8;

pub type BodyParser = Arc<dyn Fn(&[u8], &ServedModel, &Caller) -> Result<Request, ApiError> + Send + Sync>;

/// What a request keeps until its generation starts.
pub struct Resubmission {
    pub state: Arc<ApiState>,
    pub caller: Caller,
    pub body: Bytes,
    pub parse_body: BodyParser,
    pub attachment_syntax: AttachmentSyntax,
    pub encoder_bytes: usize,
    pub attempt_count: u32,
}

/// The parts of a request's earlier submission that the next one depends on.
pub struct EarlierSubmission {
    model: Arc<ServedModel>,
    /// A stream has told its client this value.
    seed: (Number, u64),
}

impl EarlierSubmission {
    pub fn from_request(request: &ValidRequest) -> Self {
        Self { model: request.model.clone(), seed: (request.seed.clone(), request.generation.sampling.seed) }
    }
}

pub struct Submission {
    pub request: ValidRequest,
    pub events: mpsc::Receiver<GenerationEvent>,
    /// `None` after the last permitted attempt.
    pub resubmission: Option<Resubmission>,
}

impl Resubmission {
    /// Fails with `model_changed` if the request has token ids of another model.
    pub async fn submit_request(
        self,
        earlier: EarlierSubmission,
        open_request: &OpenRequest,
    ) -> Result<Submission, ApiError> {
        let (state, body_bytes) = (self.state.clone(), self.body.len());
        let model = self.wait_for_new_model(&earlier.model).await?;
        let (parse_body, caller) = (self.parse_body.clone(), self.caller.clone());
        let permit = state.body_queues.acquire_permit(caller.get_queue_key(), Some(body_bytes as u64)).await?;
        let validate_body = move |body: &ResolvedBody, model: Arc<ServedModel>, caller: &Caller| {
            if parse_body(&body.json, &earlier.model, caller)?.has_token_ids() && model.hash != earlier.model.hash {
                return Err(GenerationError::ModelChanged.into());
            }
            let mut request = parse_body(&body.json, &model, caller)?;
            (request.seed, request.sampling.seed) = earlier.seed;
            request.validate_request(body, model, caller)
        };
        let request = resolve_and_parse_body(
            &state,
            open_request,
            permit,
            (self.body.clone(), self.attachment_syntax),
            model,
            validate_body,
        )
        .await?;
        RequestSize::new(&request, self.encoder_bytes + body_bytes)?.charge_request(&state, open_request)?;
        state.grammar_queue.clone().check_grammar(&request).await?;
        let generation = layerpool_types::GenerationRequest { was_accepted: true, ..request.generation.clone() };
        let events = state.backend.start_generation(request.model.get_binding(), generation);
        let attempt_count = self.attempt_count + 1;
        let resubmission = (attempt_count < MAX_RESUBMISSION_COUNT).then_some(Self { attempt_count, ..self });
        Ok(Submission { request, events, resubmission })
    }

    /// Returns `earlier` after a timeout, since a second change may have restored it.
    async fn wait_for_new_model(&self, earlier: &Arc<ServedModel>) -> Result<Arc<ServedModel>, ApiError> {
        let (name, deadline) = (read_model_name(&self.body), Instant::now() + MODEL_CHANGE_TIMEOUT);
        loop {
            let model = select_model(&*self.state.backend, name, ModelUse::Generation).await?;
            if earlier.is_added && !model.is_added {
                let message = format!("the model {:?} was removed while the request waited", earlier.name);
                return Err(ApiError::new(StatusCode::NOT_FOUND, "model_not_found", message));
            }
            if !Arc::ptr_eq(&model, earlier) || Instant::now() >= deadline {
                return Ok(model);
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
