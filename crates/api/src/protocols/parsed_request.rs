//! A generation request between its validation and its start.

use super::{Protocol, body};
use crate::ModelUse;
use crate::activity::RequestTracker;
use crate::attachments::AttachmentSyntax;
use crate::caller::Caller;
use crate::error::ApiError;
use crate::generation::{BodyParser, Choices, Completion, Encoder, Resubmission, build_response};
use crate::intake::{RequestSize, receive_request};
use crate::listener::Connection;
use crate::open_requests::OutputCharge;
use crate::request::ValidRequest;
use crate::state::ApiState;
use axum::body::{Body, Bytes};
use axum::response::Response;
use std::sync::Arc;

pub struct ParsedRequest<E> {
    pub request: ValidRequest,
    pub encoder: E,
    /// As the client sent it.
    pub body: Bytes,
    pub tracker: RequestTracker,
    parse_body: BodyParser,
    attachment_syntax: AttachmentSyntax,
}

impl<E: Encoder> ParsedRequest<E> {
    pub(super) async fn receive_body<P: Protocol<Encoder = E>>(
        protocol: P,
        state: &ApiState,
        caller: &Caller,
        connection: Option<&Connection>,
        body: Body,
    ) -> Result<Self, ApiError> {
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
        Ok(Self { request, encoder, body, tracker, parse_body, attachment_syntax: P::ATTACHMENT_SYNTAX })
    }

    pub async fn generate_response(self, state: Arc<ApiState>) -> Result<Response, ApiError> {
        let (choices, encoder) = self.start_choices(&state)?;
        build_response(choices, encoder).await
    }

    pub(super) fn start_choices(self, state: &Arc<ApiState>) -> Result<(Choices, E), ApiError> {
        let Self { request, encoder, body, tracker, parse_body, attachment_syntax } = self;
        let caller = tracker.request.get_caller().clone();
        let (encoder_bytes, mut trackers) = (encoder.count_retained_bytes(), vec![tracker]);
        for _ in 1..encoder.count_choices() {
            let open_request = state.open_requests.open_request(&caller, state.capacity.request_count)?;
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
            let resubmission =
                Resubmission { state, caller, body, parse_body, attachment_syntax, encoder_bytes, attempt_count: 0 };
            Completion::new(request, events, tracker, charge, resubmission)
        });
        Ok((Choices::new(completions.collect()), encoder))
    }
}
