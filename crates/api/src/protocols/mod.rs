//! The client protocols. Each translates its body into a [`Request`], and supplies an [`Encoder`] for the response.
//!
//! Every parameter is honoured, refused, or listed as a hint that has no effect on the output.

mod blocks;
mod body;
mod chat_input;
mod completions;
mod document_route;
mod embeddings;
mod exact_arguments;
mod fields;
mod messages;
mod models;
mod ollama;
mod parameters;
mod responses;
mod result_parts;

pub use body::replace_lone_surrogates;
use responses::Responses;

use crate::attachments::AttachmentSyntax;
use crate::caller::Caller;
use crate::error::ApiError;
use crate::generation::{BodyParser, Choices, Completion, Encoder, Resubmission, build_response};
use crate::intake::{RequestSize, receive_request};
use crate::listener::Connection;
use crate::open_requests::OutputCharge;
use crate::request::Request;
use crate::state::ApiState;
use crate::{ModelUse, ServedModel};
use axum::body::Body;
use axum::extract::{Extension, State};
use axum::http::header;
use axum::middleware::Next;
use axum::response::Response;
use axum::routing::{MethodRouter, get, post};
use axum::{Json, Router};
use embeddings::EmbeddingFormat;
use fields::Fields;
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

pub fn build_router(state: &ApiState) -> Router<Arc<ApiState>> {
    Router::new()
        .route("/v1/chat/completions", serve_protocol(completions::Endpoint::Chat))
        .route("/v1/completions", serve_protocol(completions::Endpoint::Text))
        .route("/v1/responses", serve_protocol(Responses { item_cache: state.item_cache.clone() }))
        .route("/v1/messages", serve_protocol(messages::Messages))
        .route("/v1/messages/count_tokens", post(count_message_tokens))
        .route("/v1/embeddings", embeddings::build_route(EmbeddingFormat::OpenAi))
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
              body: Body| async move { generate_response(protocol, &state, &caller, &connection, body).await },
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

async fn generate_response<P: Protocol>(
    protocol: P,
    state: &Arc<ApiState>,
    caller: &Caller,
    connection: &Connection,
    body: Body,
) -> Result<Response, ApiError> {
    let later_protocol = protocol.clone();
    let parse_body: BodyParser = Arc::new(move |bytes, model, caller| {
        Ok(later_protocol.parse_request(body::parse_body(bytes)?, model, caller)?.0)
    });
    let ((request, encoder, body), tracker) = receive_request(
        state,
        caller,
        connection,
        (body, ModelUse::Generation, P::ATTACHMENT_SYNTAX),
        move |body, model, caller| {
            let (request, encoder) = protocol.parse_request(body::parse_body(&body.json)?, &model, caller)?;
            let request = request.validate_request(body, model, caller)?;
            let size = RequestSize::new(&request, encoder.count_retained_bytes() + body.original.len())?;
            Ok(((request, encoder, body.original.clone()), size))
        },
    )
    .await?;
    let (encoder_bytes, mut trackers) = (encoder.count_retained_bytes(), vec![tracker]);
    for _ in 1..encoder.count_choices() {
        let open_request = state.open_requests.open_request(caller, state.capacity.request_count)?;
        RequestSize::new(&request, body.len())?.charge_request(state, &open_request)?;
        open_request.record_model_name(&request.model.name);
        trackers.push(state.activity.track_request(open_request));
    }
    let requests = std::iter::repeat_n(request, trackers.len());
    let completions = requests.zip(trackers).zip(0..).map(|((mut request, tracker), choice_index)| {
        request.generation.sampling.seed = request.generation.sampling.seed.wrapping_add(choice_index);
        // The check is part of the response, so that a stream sends keep-alives while it waits.
        let check = state.grammar_queue.clone().check_grammar(&request);
        let (backend, model, generation) =
            (state.backend.clone(), request.model.get_binding(), request.generation.clone());
        let events = async move { check.await.map(|()| backend.start_generation(model, generation)) };
        let charge =
            OutputCharge::new(state.open_requests.clone(), tracker.request.clone(), state.capacity.prompt_bytes);
        let (state, caller, body, parse_body) = (state.clone(), caller.clone(), body.clone(), parse_body.clone());
        let resubmission = Resubmission {
            state,
            caller,
            body,
            parse_body,
            attachment_syntax: P::ATTACHMENT_SYNTAX,
            encoder_bytes,
            attempt_count: 0,
        };
        Completion::new(request, events, tracker, charge, resubmission)
    });
    let choices = Choices::new(completions.collect());
    build_response(choices, encoder).await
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
        &connection,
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
