//! The client protocols. Each translates its body into a [`Request`], and supplies an [`Encoder`] for the response.
//!
//! Every parameter is honoured, refused, or listed as a hint that has no effect on the output.

mod blocks;
mod body;
mod chat_input;
mod completions;
mod document_route;
mod embeddings;
mod encoder_request;
mod exact_arguments;
mod fields;
mod job_requests;
mod messages;
mod models;
mod ollama;
mod parameters;
mod parsed_request;
mod rerank;
mod responses;
mod result_parts;
mod windows;

pub use blocks::encode_named_event;
pub use body::{parse_body, replace_lone_surrogates};
pub use fields::Fields;
pub use job_requests::{
    BatchEndpoint, EarlierModel, build_removal_error, run_batch_request, start_background_response,
};
pub use parsed_request::ParsedRequest;
pub use responses::ResponseEncoder;
use responses::Responses;

use crate::attachments::AttachmentSyntax;
use crate::caller::Caller;
use crate::error::ApiError;
use crate::generation::Encoder;
use crate::intake::{RequestSize, receive_request};
use crate::listener::Connection;
use crate::request::Request;
use crate::state::ApiState;
use crate::{ModelUse, ServedModel, jobs};
use axum::body::Body;
use axum::extract::{Extension, State};
use axum::http::{HeaderMap, Uri, header};
use axum::middleware::Next;
use axum::response::Response;
use axum::routing::{MethodRouter, get, post};
use axum::{Json, Router};
use embeddings::EmbeddingFormat;
use serde_json::{Value, json};
use std::sync::Arc;

trait Protocol: Clone + Send + Sync + 'static {
    type Encoder: Encoder;

    const ATTACHMENT_SYNTAX: AttachmentSyntax = AttachmentSyntax::Parts;

    fn parse_request(
        &self,
        fields: Fields,
        model: &ServedModel,
        caller: &Caller,
    ) -> Result<(Request, Self::Encoder), ApiError>;
}

pub fn build_router() -> Router<Arc<ApiState>> {
    Router::new()
        .route("/v1/chat/completions", post(create_chat_completion))
        .route("/v1/completions", serve_protocol(completions::Endpoint::Text))
        .route("/v1/responses", post(create_response))
        .route("/v1/messages", serve_protocol(messages::Messages))
        .route("/v1/messages/count_tokens", post(count_message_tokens))
        .route("/v1/embeddings", embeddings::build_route(EmbeddingFormat::OpenAi))
        .route("/v1/rerank", rerank::build_route())
        .route("/v2/rerank", rerank::build_route())
        .route("/api/chat", serve_protocol(ollama::Endpoint::Chat))
        .route("/api/generate", serve_protocol(ollama::Endpoint::Generate))
        .route("/api/embed", embeddings::build_route(EmbeddingFormat::Ollama))
        .route("/api/embeddings", embeddings::build_route(EmbeddingFormat::OllamaSingle))
        .route("/chat/document", post(document_route::extract_document_text))
}

pub fn build_model_router(state: &Arc<ApiState>) -> Router<Arc<ApiState>> {
    ollama::build_model_router(state)
        .route("/v1/models", get(models::list_models))
        .route("/v1/models/{*name}", get(models::get_model))
}

fn serve_protocol<P: Protocol>(protocol: P) -> MethodRouter<Arc<ApiState>> {
    post(
        move |State(state): State<Arc<ApiState>>,
              Extension(caller): Extension<Caller>,
              Extension(connection): Extension<Arc<Connection>>,
              body: Body| async move {
            let request = ParsedRequest::receive_body(protocol, &state, &caller, Some(&connection), body).await?;
            request.generate_response(state).await
        },
    )
}

/// Gives every error the shape of its client's protocol, also one from a middleware or for an unknown route.
pub async fn convert_errors(request: axum::extract::Request, next: Next) -> Response {
    let is_anthropic =
        request.uri().path().starts_with("/v1/messages") || request.headers().contains_key("anthropic-version");
    let is_ollama = request.uri().path().starts_with("/api/");
    let response = next.run(request).await;
    match response.extensions().get::<ApiError>() {
        Some(error) if is_ollama => replace_body(ollama::build_error_body(error), response),
        Some(error) if is_anthropic => replace_body(messages::build_error_body(error), response),
        _ => response,
    }
}

fn replace_body(body: Value, mut response: Response) -> Response {
    response.headers_mut().remove(header::CONTENT_LENGTH);
    response.map(|_| body.to_string().into())
}

async fn create_chat_completion(
    State(state): State<Arc<ApiState>>,
    Extension(caller): Extension<Caller>,
    Extension(connection): Extension<Arc<Connection>>,
    headers: HeaderMap,
    mut body: Body,
) -> Result<Response, ApiError> {
    let key = jobs::read_answer_key(&headers);
    if let Some(key) = key {
        match jobs::find_answer(&state, (&caller, &connection), key, &headers, body).await {
            Ok(response) => return Ok(response),
            Err(unread_body) => body = unread_body,
        }
    }
    let request =
        ParsedRequest::receive_body(completions::Endpoint::Chat, &state, &caller, Some(&connection), body).await?;
    match key.filter(|_| request.request.is_streamed) {
        Some(key) => {
            jobs::start_answer(&state, key, request.tracker.request.clone(), request.generate_response(state.clone()))
                .await
        }
        None => request.generate_response(state).await,
    }
}

async fn create_response(
    State(state): State<Arc<ApiState>>,
    Extension(caller): Extension<Caller>,
    Extension(connection): Extension<Arc<Connection>>,
    uri: Uri,
    body: Body,
) -> Result<Response, ApiError> {
    let protocol = Responses { item_cache: state.item_cache.clone() };
    let request = ParsedRequest::receive_body(protocol, &state, &caller, Some(&connection), body).await?;
    match request.encoder.is_background {
        true => jobs::submit_response(&state, request, &uri).await,
        false => request.generate_response(state).await,
    }
}

/// Also answers for a prompt that exceeds the context.
async fn count_message_tokens(
    State(state): State<Arc<ApiState>>,
    Extension(caller): Extension<Caller>,
    Extension(connection): Extension<Arc<Connection>>,
    body: Body,
) -> Result<Json<Value>, ApiError> {
    let result = receive_request(
        &state,
        &caller,
        Some(&connection),
        (body, ModelUse::Generation, AttachmentSyntax::Parts),
        |body, model, caller| {
            let (request, _) = messages::Messages.parse_request(body::parse_body(&body.json)?, &model, caller)?;
            Ok((request.count_prompt_tokens(&body.images, &model)?, RequestSize::default()))
        },
    );
    let (token_count, mut tracker) = result.await?;
    tracker.outcome = "counted";
    Ok(Json(json!({"input_tokens": token_count})))
}
