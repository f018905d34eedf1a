//! Admits a generation request of any protocol, and reads and parses its body within the node's limits.

mod middleware;
mod parse_memory;
mod token_ids;

pub use middleware::{admit_chat_body, receive_admin_body};
#[cfg(test)]
pub use parse_memory::COVERED_BYTES;

use crate::access::confirm_key;
use crate::activity::RequestTracker;
use crate::added_models::select_model;
use crate::attachments::{AttachmentList, AttachmentSyntax, ResolvedBody};
use crate::body_queue::{BodyPermit, discard_body, read_charged_body};
use crate::caller::Caller;
use crate::error::{ApiError, convert_failure};
use crate::listener::Connection;
use crate::model_name::read_model_name;
use crate::open_requests::OpenRequest;
use crate::request::ValidRequest;
use crate::state::ApiState;
use crate::{ModelUse, ServedModel};
use axum::body::{Body, Bytes, HttpBody};
use layerpool_chat::OutputParser;
use std::sync::Arc;
use std::time::Duration;

/// A body may have this many bytes for each token of the context, and at least `MIN_BODY_LIMIT_BYTES`.
const BODY_BYTES_PER_TOKEN: usize = 64;
const MIN_BODY_LIMIT_BYTES: usize = 2 << 20;
/// For images and documents, beyond that. A node with less memory for open requests allows only that much.
const MAX_ATTACHMENT_BYTES: u64 = 64 << 20;
/// A body may have this many JSON values, or a prompt of token ids that fills the context beside `PARAMETER_VALUE_COUNT`.
const MIN_VALUE_LIMIT: usize = 131_072;
const PARAMETER_VALUE_COUNT: usize = 4096;
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(15);
/// The API, the router and the first stage each keep a request.
const REQUEST_COPY_COUNT: usize = 3;

/// What a parsed request keeps in memory.
#[derive(Default)]
pub struct RequestSize {
    pub prompt_tokens: u32,
    pub byte_count: u64,
}

impl RequestSize {
    /// `local_bytes` are kept by the API alone.
    pub fn new(request: &ValidRequest, local_bytes: usize) -> Result<Self, ApiError> {
        let local_bytes = local_bytes + request.output_parser.as_ref().map_or(0, OutputParser::count_retained_bytes);
        let request = &request.generation;
        let sampling_bytes = postcard::experimental::serialized_size(&request.sampling).map_err(convert_failure)?;
        let byte_count = REQUEST_COPY_COUNT * (size_of_val(&request.prompt[..]) + sampling_bytes) + local_bytes;
        Ok(Self { prompt_tokens: request.prompt.len() as u32, byte_count: byte_count as u64 })
    }

    pub fn charge_request(self, state: &ApiState, request: &OpenRequest) -> Result<(), ApiError> {
        state.open_requests.charge_request(request, self.prompt_tokens, self.byte_count, state.capacity.prompt_bytes)
    }
}

/// `parse_body` validates and tokenizes, on a thread that may block. A job has no `connection`.
pub async fn receive_request<T: Send + 'static>(
    state: &ApiState,
    caller: &Caller,
    connection: Option<&Connection>,
    (body, use_case, syntax): (Body, ModelUse, AttachmentSyntax),
    parse_body: impl FnOnce(&ResolvedBody, Arc<ServedModel>, &Caller) -> Result<(T, RequestSize), ApiError> + Send + 'static,
) -> Result<(T, RequestTracker), ApiError> {
    let (mut tracker, permit) = match admit_request(state, caller, connection, use_case, body.size_hint().exact()).await
    {
        Ok(admission) => admission,
        Err(error) => {
            discard_body(body).await;
            return Err(error);
        }
    };
    let read_request = async {
        let added_contexts = state.backend.list_added_models().into_iter().map(|model| model.context_length);
        let contexts = added_contexts.chain(state.backend.get_model().map(|model| model.context_tokens));
        let max_text_bytes = get_max_text_bytes(contexts.max().unwrap_or(0));
        let max_text_bytes = max_text_bytes.min(state.capacity.prompt_bytes.try_into().unwrap_or(usize::MAX));
        // The permit covers only a body of this size.
        let charge_bytes = |byte_count| match byte_count > MIN_BODY_LIMIT_BYTES {
            true => state.open_requests.charge_bytes(&tracker.request, byte_count as u64, state.capacity.prompt_bytes),
            false => Ok(()),
        };
        let limit_bytes = max_text_bytes + MAX_ATTACHMENT_BYTES.min(state.capacity.prompt_bytes) as usize;
        // The body is read even without a model, since a client that is still sending would miss the 503.
        let body = read_charged_body(body, limit_bytes, charge_bytes).await?;
        let name = permit.clone().run_parser(body.clone(), usize::MAX, |body| Ok(read_model_name(body))).await?;
        let model = select_model(&*state.backend, name, use_case).await?;
        let body = match use_case {
            ModelUse::Embedding => {
                let max_bytes = get_max_text_bytes(model.context_tokens);
                let decode_ids = move |body: &Bytes| token_ids::decode_token_ids(body, max_bytes);
                permit.clone().run_parser(body, token_ids::MAX_VALUE_COUNT, decode_ids).await?
            }
            _ => body,
        };
        let (request, size) =
            resolve_and_parse_body(state, &tracker.request, permit, (body, syntax), model, parse_body).await?;
        size.charge_request(state, &tracker.request)?;
        Ok::<_, ApiError>(request)
    };
    let result = tokio::select! {
        biased;
        error = tracker.request.wait_for_cancellation() => Err(error),
        result = read_request => result,
    };
    let request = result.inspect_err(|error| tracker.outcome = error.code)?;
    Ok((request, tracker))
}

fn get_max_text_bytes(context_tokens: u32) -> usize {
    MIN_BODY_LIMIT_BYTES.max(context_tokens as usize * BODY_BYTES_PER_TOKEN)
}

/// Decoding the attachments can take long, so meanwhile the body holds no permit and no parser thread, and is charged.
pub async fn resolve_and_parse_body<T: Send + 'static>(
    state: &ApiState,
    request: &OpenRequest,
    permit: BodyPermit<'_>,
    (body, syntax): (Bytes, AttachmentSyntax),
    model: Arc<ServedModel>,
    parse_body: impl FnOnce(&ResolvedBody, Arc<ServedModel>, &Caller) -> Result<T, ApiError> + Send + 'static,
) -> Result<T, ApiError> {
    request.record_model_name(&model.name);
    let max_value_count = MIN_VALUE_LIMIT.max(model.context_tokens as usize + PARAMETER_VALUE_COUNT);
    let attachments = match syntax.may_have_attachments(&body) {
        true => {
            permit.clone().run_parser(body.clone(), max_value_count, move |body| syntax.find_attachments(body)).await?
        }
        false => AttachmentList::default(),
    };
    let max_text_bytes = get_max_text_bytes(model.context_tokens);
    let (caller, permit) = (request.get_caller().clone(), attachments.is_empty().then_some(permit));
    let charge_bytes =
        |byte_count| RequestSize { prompt_tokens: 0, byte_count: byte_count as u64 }.charge_request(state, request);
    let body =
        attachments.resolve_body(body, max_text_bytes, &state.file_reader, &model, &caller, charge_bytes).await?;
    let permit = match permit {
        Some(permit) => permit,
        None => state.body_queues.acquire_permit(caller.get_queue_key(), Some(body.json.len() as u64)).await?,
    };
    let max_bytes = state.capacity.prompt_bytes;
    let compute_charge = move |json: &Bytes| parse_memory::compute_parse_charge(json, max_bytes);
    if model.context_tokens > parse_memory::COVERED_CONTEXT_TOKENS
        && let parse_bytes @ 1.. = permit.clone().run_parser(body.json.clone(), max_value_count, compute_charge).await?
    {
        state.open_requests.charge_bytes(request, parse_bytes + body.original.len() as u64, max_bytes)?;
    }
    let json = body.json.clone();
    let parse_json =
        move |json: &Bytes| parse_memory::run_with_parse_memory(json, || parse_body(&body, model, &caller));
    permit.run_parser(json, max_value_count, parse_json).await
}

/// Opens the request, and waits for the permit to read a body of `body_bytes`.
async fn admit_request<'a>(
    state: &'a ApiState,
    caller: &Caller,
    connection: Option<&Connection>,
    use_case: ModelUse,
    body_bytes: Option<u64>,
) -> Result<(RequestTracker, BodyPermit<'a>), ApiError> {
    let request = match state.open_requests.open_request(caller, state.capacity.request_count) {
        // Clients send all chunks of a document at once, and do not retry.
        Err(_) if use_case == ModelUse::Embedding => state.open_requests.open_overflow_request(caller, state.capacity),
        result => result,
    };
    let mut tracker = state.activity.track_request(request?);
    connection.inspect(|connection| connection.attach_request(tracker.request.clone()));
    confirm_key(state, caller, CONFIRMATION_TIMEOUT).await.inspect_err(|error| tracker.outcome = error.code)?;
    // The limit of the body depends on the model's context. `select_model` reports the error.
    _ = state.backend.wait_for_model().await;
    let permit = state.body_queues.acquire_permit(caller.get_queue_key(), body_bytes).await;
    let permit = permit.inspect_err(|error| tracker.outcome = error.code)?;
    Ok((tracker, permit))
}
