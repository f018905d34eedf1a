//! Starts the stored request of a job, on the path of a client's request.

use super::completions::Endpoint;
use super::embeddings::{EmbeddingFormat, create_embeddings};
use super::{Fields, ParsedRequest, Protocol, ResponseEncoder, Responses};
use crate::ServedModel;
use crate::caller::Caller;
use crate::error::ApiError;
use crate::generation::{Choices, collect_response};
use crate::request::Request;
use crate::state::ApiState;
use axum::body::{Body, Bytes};
use axum::http::StatusCode;
use layerpool_types::{ContentHash, GenerationError};
use serde::{Deserialize, Serialize};
use serde_json::Number;
use std::sync::Arc;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum BatchEndpoint {
    ChatCompletions,
    Completions,
    Responses,
    Embeddings,
}

impl BatchEndpoint {
    pub const ALL: [Self; 4] = [Self::ChatCompletions, Self::Completions, Self::Responses, Self::Embeddings];

    pub fn get_path(self) -> &'static str {
        match self {
            Self::ChatCompletions => "/v1/chat/completions",
            Self::Completions => "/v1/completions",
            Self::Responses => "/v1/responses",
            Self::Embeddings => "/v1/embeddings",
        }
    }
}

/// The model for which a job was written.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct EarlierModel {
    hash: ContentHash,
    is_added: bool,
}

impl EarlierModel {
    pub fn from_model(model: &ServedModel) -> Self {
        Self { hash: model.hash, is_added: model.is_added }
    }

    /// Its errors are not retryable, since no client could correct the request.
    fn check_request(self, request: &Request, model: &ServedModel) -> Result<(), ApiError> {
        if self.is_added && !model.is_added {
            return Err(build_removal_error());
        }
        if request.has_token_ids() && model.hash != self.hash {
            return Err(ApiError { status: StatusCode::GONE, ..GenerationError::ModelChanged.into() });
        }
        Ok(())
    }
}

pub fn build_removal_error() -> ApiError {
    ApiError::new(StatusCode::NOT_FOUND, "model_not_found", "the model was removed while the job waited")
}

/// Every attempt has the seed and the template's date of the first.
#[derive(Clone)]
struct BackgroundResponse {
    seed: Number,
    created_unix_seconds: u64,
    model: EarlierModel,
}

impl Protocol for BackgroundResponse {
    type Encoder = ResponseEncoder;

    fn parse_request(
        &self,
        mut fields: Fields,
        model: &ServedModel,
        caller: &Caller,
    ) -> Result<(Request, ResponseEncoder), ApiError> {
        fields.insert_value("seed", self.seed.clone().into());
        if fields.get_value("template_unix_seconds").is_null() {
            fields.insert_value(
                "template_unix_seconds",
                crate::round_down_to_day(self.created_unix_seconds as i64).into(),
            );
        }
        let (request, encoder) = Responses::default().parse_request(fields, model, caller)?;
        self.model.check_request(&request, model).map(|()| (request, encoder))
    }
}

#[derive(Clone)]
struct BatchRequest<P> {
    protocol: P,
    /// The default model when the batch was created.
    model: Option<EarlierModel>,
}

impl<P: Protocol> Protocol for BatchRequest<P> {
    type Encoder = P::Encoder;

    fn parse_request(
        &self,
        mut fields: Fields,
        model: &ServedModel,
        caller: &Caller,
    ) -> Result<(Request, P::Encoder), ApiError> {
        ["stream", "background"].into_iter().try_for_each(|name| fields.require_neutral(name, &false.into()))?;
        let (request, encoder) = self.protocol.parse_request(fields, model, caller)?;
        self.model.filter(|_| !model.is_added).map_or(Ok(()), |earlier| earlier.check_request(&request, model))?;
        Ok((Request { is_flex: true, ..request }, encoder))
    }
}

pub async fn start_background_response(
    state: &Arc<ApiState>,
    caller: &Caller,
    body: Body,
    (seed, created_unix_seconds, model): (Number, u64, EarlierModel),
) -> Result<(Choices, ResponseEncoder), ApiError> {
    let protocol = BackgroundResponse { seed, created_unix_seconds, model };
    ParsedRequest::receive_body(protocol, state, caller, None, body).await?.start_choices(state)
}

/// Returns the body of the response.
pub async fn run_batch_request(
    state: &Arc<ApiState>,
    caller: &Caller,
    (endpoint, model): (BatchEndpoint, Option<EarlierModel>),
    body: Bytes,
) -> Result<Vec<u8>, ApiError> {
    match endpoint {
        BatchEndpoint::ChatCompletions => {
            generate_body(BatchRequest { protocol: Endpoint::Chat, model }, state, caller, body).await
        }
        BatchEndpoint::Completions => {
            generate_body(BatchRequest { protocol: Endpoint::Text, model }, state, caller, body).await
        }
        BatchEndpoint::Responses => {
            generate_body(BatchRequest { protocol: Responses::default(), model }, state, caller, body).await
        }
        BatchEndpoint::Embeddings => {
            let response =
                create_embeddings(EmbeddingFormat::OpenAi, state.clone(), caller.clone(), None, body.into()).await?;
            let body = axum::body::to_bytes(response.into_body(), usize::MAX).await;
            Ok(body.map_err(|error| GenerationError::Unavailable(error.to_string()))?.trim_ascii_start().to_vec())
        }
    }
}

async fn generate_body(
    protocol: impl Protocol,
    state: &Arc<ApiState>,
    caller: &Caller,
    body: Bytes,
) -> Result<Vec<u8>, ApiError> {
    let (choices, encoder) =
        ParsedRequest::receive_body(protocol, state, caller, None, body.into()).await?.start_choices(state)?;
    Ok(collect_response(choices, encoder).await?.encode_bytes().await)
}
