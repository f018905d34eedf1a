//! Turns a backend's tokens into text, reasoning and tool calls, and checks that the stream is whole.

use super::relay::{RelayedEvents, STALL_ERROR_CODE, relay_events, relay_pending_events};
use super::resubmission::{EarlierSubmission, Resubmission, Submission};
use super::stop::{StopFilter, count_tokens_before_stop};
use crate::Backend;
use crate::activity::RequestTracker;
use crate::error::{ApiError, convert_failure};
use crate::open_requests::{OpenRequest, OutputCharge};
use crate::request::ValidRequest;
use axum::http::StatusCode;
use layerpool_chat::{OutputEvent, OutputParser};
use layerpool_grammar::StreamDecoder;
use layerpool_types::{
    ChainId, FinishReason, GenerationError, GenerationEvent, PrefillProgress, SampledToken, WaitReason,
};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

/// A running request. Dropping it cancels the request.
pub struct Completion {
    pub request: ValidRequest,
    pub id: String,
    /// Among the `Choices` of its request.
    pub choice_index: usize,
    pub created_unix_seconds: u64,
    /// Known from `Update::Started` on.
    pub epoch: Option<u64>,
    pub plan_hash: Option<String>,
    /// From the request's arrival to `Update::Started`.
    pub start_delay: Option<Duration>,
    pub chains: Vec<ChainUse>,
    pub prompt_token_count: u32,
    pub cached_token_count: u32,
    pub output_token_count: u32,
    pub reasoning_token_count: u32,
    events: RelayedEvents,
    /// Present until the generation starts, except while `pending_submission` is.
    resubmission: Option<Resubmission>,
    pending_submission: Option<AbortOnDropHandle<Result<Submission, ApiError>>>,
    tracker: RequestTracker,
    charge: OutputCharge,
    decoder: StreamDecoder,
    stop_filter: StopFilter,
    /// The stop token is included.
    output_tokens: Vec<u32>,
    latest_chain: Option<ChainId>,
    backend: Arc<dyn Backend>,
    /// Characters that the tokens so far have decoded to.
    text_offset: usize,
    tool_call_count: usize,
    has_stop_token: bool,
}

pub enum Update {
    Queued { position: u32 },
    Prefill(PrefillProgress),
    Waiting(WaitReason),
    Started,
    Chain(ChainUse),
    Output(Output),
}

/// The chain `id` computed the output from the token with the index `first_token` on.
#[derive(Clone, serde::Serialize)]
pub struct ChainUse {
    id: String,
    first_token: u32,
}

/// What one token adds to the response, or what several have added.
#[derive(Default)]
pub struct Output {
    pub text: String,
    pub reasoning: String,
    pub tool_calls: Vec<ToolCall>,
    /// Only with log-probabilities: each token but the stop token, and the `text_offset` at which it was sampled.
    pub tokens: Vec<(SampledToken, usize)>,
    /// Nothing follows an output that has one.
    pub stop_reason: Option<StopReason>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum StopReason {
    StopToken,
    StopString(String),
    ToolCalls,
    MaxTokens,
    ContextFull,
    /// The request has only put its prompt into the cache.
    NoOutputRequested,
}

pub struct ToolCall {
    pub index: usize,
    pub id: String,
    pub name: String,
    pub arguments: String,
}

impl Output {
    pub fn append_output(&mut self, other: Self) {
        self.text += &other.text;
        self.reasoning += &other.reasoning;
        self.tool_calls.extend(other.tool_calls);
        self.tokens.extend(other.tokens);
        self.stop_reason = other.stop_reason;
    }

    /// The bytes that stay in memory until the response ends. Encoders keep a stream's text, but not its tokens.
    fn count_retained_bytes(&self, is_streamed: bool) -> usize {
        let call_bytes: usize = self.tool_calls.iter().map(|call| call.arguments.len()).sum();
        let token_sizes = self.tokens.iter().map(|entry| size_of_val(entry) + size_of_val(&entry.0.top_logprobs[..]));
        self.text.len() + self.reasoning.len() + call_bytes + if is_streamed { 0 } else { token_sizes.sum() }
    }

    pub fn has_content(&self) -> bool {
        !(self.text.is_empty() && self.reasoning.is_empty() && self.tool_calls.is_empty() && self.tokens.is_empty())
    }
}

impl Completion {
    pub fn new(
        mut request: ValidRequest,
        events: impl Future<Output = Result<mpsc::Receiver<GenerationEvent>, ApiError>> + Send + 'static,
        tracker: RequestTracker,
        charge: OutputCharge,
        resubmission: Resubmission,
    ) -> Self {
        Self {
            id: hex::encode(rand::random::<[u8; 12]>()),
            choice_index: 0,
            created_unix_seconds: crate::get_unix_seconds(),
            epoch: None,
            plan_hash: None,
            start_delay: None,
            prompt_token_count: request.generation.prompt.len() as u32,
            cached_token_count: 0,
            chains: Vec::new(),
            output_token_count: 0,
            reasoning_token_count: 0,
            events: relay_pending_events(events, charge.clone()),
            output_tokens: Vec::new(),
            latest_chain: None,
            backend: resubmission.state.backend.clone(),
            resubmission: Some(resubmission),
            pending_submission: None,
            tracker,
            charge,
            decoder: StreamDecoder::default(),
            stop_filter: StopFilter::new(std::mem::take(&mut request.stop_strings)),
            text_offset: 0,
            tool_call_count: 0,
            has_stop_token: false,
            request,
        }
    }

    pub fn get_open_request(&self) -> &Arc<OpenRequest> {
        &self.tracker.request
    }

    /// Names the plan whose chain computes the request.
    pub fn get_fingerprint(&self) -> Option<String> {
        self.epoch.map(|epoch| format!("epoch-{epoch}"))
    }

    /// Waits for the next event. It is safe to cancel, and must not be called after an error or a stop reason.
    pub async fn receive_update(&mut self) -> Result<Update, ApiError> {
        let update = self.receive_event().await.and_then(|event| self.handle_event(event));
        match &update {
            Ok(Update::Output(Output { stop_reason: Some(_), .. })) => {
                self.store_delivered_prefix();
                self.end_request("completed");
            }
            Ok(_) => {}
            Err(error) => self.end_request(error.code),
        }
        update.map_err(|error| ApiError { seed: Some(self.request.seed.clone()), ..error })
    }

    /// Safe to cancel.
    async fn receive_event(&mut self) -> Result<GenerationEvent, ApiError> {
        loop {
            if let Some(task) = &mut self.pending_submission {
                let Submission { request, events, resubmission } = task.await.map_err(convert_failure)??;
                self.prompt_token_count = request.generation.prompt.len() as u32;
                (self.request, self.resubmission, self.pending_submission) = (request, resubmission, None);
                self.events = relay_events(events, self.charge.clone());
            }
            let event = match self.events.recv().await.ok_or_else(|| build_chain_error("the stream closed early"))? {
                Err(error) if error.code == STALL_ERROR_CODE => {
                    self.events = self.resume_generation().ok_or(error)?;
                    continue;
                }
                result => result?,
            };
            let has_model_changed = event == GenerationEvent::Failed(GenerationError::ModelChanged);
            let Some(resubmission) = self.resubmission.take_if(|_| has_model_changed) else { return Ok(event) };
            let (earlier, request) = (EarlierSubmission::from_request(&self.request), self.charge.request.clone());
            let mut events = std::mem::replace(&mut self.events, mpsc::channel(1).1);
            self.pending_submission = Some(AbortOnDropHandle::new(tokio::spawn(async move {
                // The earlier relay records its end before it closes the channel.
                while events.recv().await.is_some() {}
                tokio::select! {
                    result = resubmission.submit_request(earlier, &request) => result,
                    error = request.wait_for_cancellation() => Err(error),
                }
            })));
        }
    }

    /// The client reads again, after its slot was freed and its backlog discarded.
    fn resume_generation(&self) -> Option<RelayedEvents> {
        let origin = self.epoch.zip(self.latest_chain).filter(|_| !self.output_tokens.is_empty())?;
        let ValidRequest { model, generation, .. } = &self.request;
        let source = self.backend.resume_generation(model.get_binding(), generation, origin, &self.output_tokens)?;
        self.charge.record_resumption(self.output_token_count);
        Some(relay_events(source, self.charge.clone()))
    }

    /// A follow-up omits a stop string and the tokens after it, and a stored page is found only by all of its tokens.
    fn store_delivered_prefix(&self) -> Option<()> {
        let tokens = &self.output_tokens[..self.output_tokens.len() - usize::from(self.has_stop_token)];
        let generation = &self.request.generation;
        let token_texts = tokens.iter().map(|&id| self.request.model.tokenizer.get_token_bytes(id));
        let token_count = count_tokens_before_stop(token_texts, self.stop_filter.get_matched_string()?)?;
        let prefix = [&generation.prompt, &tokens[..token_count]].concat();
        self.backend.store_prefix(self.epoch?, generation, prefix);
        Some(())
    }

    /// Frees the slot now, since the client may be slow to take the rest of the response.
    fn end_request(&mut self, outcome: &'static str) {
        self.events.close();
        self.tracker.outcome = outcome;
    }

    fn handle_event(&mut self, event: GenerationEvent) -> Result<Update, ApiError> {
        let is_started = self.epoch.is_some();
        // This node may learn of the plan later than the first stage.
        self.plan_hash = self.plan_hash.take().or_else(|| self.backend.find_plan_hash(self.epoch?));
        let is_at_limit = self.output_token_count == self.request.generation.max_tokens;
        match event {
            GenerationEvent::Failed(error) => Err(error.into()),
            GenerationEvent::Queued { position } if !is_started => Ok(Update::Queued { position }),
            GenerationEvent::Prefill(progress) => Ok(Update::Prefill(progress)),
            GenerationEvent::Waiting(reason) => {
                self.tracker.set_running(false);
                Ok(Update::Waiting(reason))
            }
            GenerationEvent::Started { epoch, cached_tokens } if !is_started => {
                (self.epoch, self.cached_token_count) = (Some(epoch), cached_tokens);
                self.plan_hash = self.backend.find_plan_hash(epoch);
                self.start_delay = Some(self.tracker.request.get_age());
                // Images keep the body, since another chain may need their pixels.
                let resubmission = self.resubmission.take().filter(|_| self.request.generation.images.tiles.is_empty());
                self.charge.request.release_charge(resubmission.map_or(0, |each| each.body.len()));
                self.tracker.record_prompt(self.request.generation.prompt.len(), cached_tokens);
                Ok(Update::Started)
            }
            GenerationEvent::Chain(id) if is_started => {
                let chain = ChainUse { id: id.to_string(), first_token: self.output_token_count };
                self.chains.push(chain.clone());
                self.latest_chain = Some(id);
                Ok(Update::Chain(chain))
            }
            GenerationEvent::Token(token) if token.has_invalid_logits => {
                let count = self.output_token_count;
                let message = format!("the model's activations overflowed or became NaN after {count} tokens");
                Err(ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, "invalid_logits", message))
            }
            GenerationEvent::Token(token) if token.is_grammar_failure_transient => {
                let reason = "its last stage cannot start a grammar worker, or needs a higher `--memory` for it";
                Err(layerpool_types::GenerationError::ChainFailed(reason.into()).into())
            }
            GenerationEvent::Token(token) if token.has_grammar_failed => {
                let message = format!("the schema is too complex to enforce after {} tokens", self.output_token_count);
                Err(ApiError::new(StatusCode::BAD_REQUEST, "invalid_schema", message))
            }
            GenerationEvent::Token(_) if is_started && self.request.requested_max_tokens == 0 => {
                Ok(Update::Output(Output { stop_reason: Some(StopReason::NoOutputRequested), ..Output::default() }))
            }
            GenerationEvent::Token(token) if is_started && !is_at_limit && !self.has_stop_token => {
                let output = self.handle_token(token)?;
                self.charge.add_bytes(output.count_retained_bytes(self.request.is_streamed))?;
                Ok(Update::Output(output))
            }
            GenerationEvent::Finished(FinishReason::StopToken) if self.has_stop_token => {
                self.finish_output().map(Update::Output)
            }
            GenerationEvent::Finished(FinishReason::Length) if is_at_limit => self.finish_output().map(Update::Output),
            _ => Err(build_chain_error(&format!("an event is out of order after {} tokens", self.output_token_count))),
        }
    }

    fn handle_token(&mut self, token: SampledToken) -> Result<Output, ApiError> {
        self.output_token_count += 1;
        self.output_tokens.push(token.id);
        if self.tracker.record_token() && !self.request.generation.is_flex {
            self.tracker.request.record_first_token();
        }
        let mut output = Output::default();
        self.has_stop_token = self.request.generation.stop_tokens.contains(&token.id);
        if !self.has_stop_token {
            let id = token.id;
            let text = self.decoder.push_token(&self.request.model.tokenizer, id);
            if token.logprob.is_some() {
                output.tokens.push((token, self.text_offset));
            }
            self.text_offset += text.chars().count();
            let was_reasoning = self.is_reasoning();
            let events = self.parse_text(text);
            self.reasoning_token_count += u32::from(was_reasoning || self.is_reasoning());
            self.apply_events(events, &mut output)?;
            self.match_control_token(id, &mut output)?;
        }
        Ok(output)
    }

    /// Most control tokens decode to no text, but a stop string can name one.
    fn match_control_token(&mut self, id: u32, output: &mut Output) -> Result<(), ApiError> {
        let model = self.request.model.clone();
        let Some(text) = layerpool_grammar::get_hidden_text(&model.tokenizer, id)
            .filter(|text| self.stop_filter.names_control_token(text))
        else {
            return Ok(());
        };
        let Some(events) = self.request.output_parser.as_mut().map_or(Some(Vec::new()), OutputParser::flush_answer)
        else {
            return Ok(());
        };
        self.apply_events(events, output)?;
        output.text += &self.stop_filter.push_control_token(text);
        if self.stop_filter.is_stopped() {
            output.stop_reason = Some(self.get_stop_reason());
        }
        Ok(())
    }

    fn is_reasoning(&self) -> bool {
        self.request.output_parser.as_ref().is_some_and(OutputParser::is_reasoning)
    }

    fn finish_output(&mut self) -> Result<Output, ApiError> {
        // A continuation generates a character that `max_tokens` has truncated again, so it must not become U+FFFD.
        let text = if self.has_stop_token { self.decoder.finish_text() } else { String::new() };
        let mut events = self.parse_text(text);
        let finish_parser =
            if self.has_stop_token { OutputParser::finish_output } else { OutputParser::finish_truncated_output };
        events.extend(self.request.output_parser.iter_mut().flat_map(finish_parser));
        let mut output = Output::default();
        self.apply_events(events, &mut output)?;
        output.text += &self.stop_filter.flush_text();
        let is_context_full = self.request.requested_max_tokens > self.output_token_count.into();
        let limit = if is_context_full { StopReason::ContextFull } else { StopReason::MaxTokens };
        output.stop_reason.get_or_insert(if self.has_stop_token { self.get_stop_reason() } else { limit });
        Ok(output)
    }

    fn parse_text(&mut self, text: String) -> Vec<OutputEvent> {
        match &mut self.request.output_parser {
            Some(parser) => parser.push_text(&text),
            None => vec![OutputEvent::Text(text)],
        }
    }

    /// Stop strings apply to the answer only: a match in reasoning or in a call's arguments would leave no answer.
    fn apply_events(&mut self, events: Vec<OutputEvent>, output: &mut Output) -> Result<(), ApiError> {
        for event in events {
            match event {
                OutputEvent::Text(text) => output.text += &self.stop_filter.push_text(&text),
                OutputEvent::Reasoning(text) => output.reasoning += &text,
                OutputEvent::InvalidCall(reason) => {
                    let message = format!("the model wrote an invalid call: {reason}");
                    return Err(ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, "invalid_tool_call", message));
                }
                OutputEvent::InvalidAnswer(reason) => {
                    let message = format!("the model wrote an invalid answer: {reason}");
                    return Err(ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, "invalid_answer", message));
                }
                OutputEvent::ToolCall { name, arguments } => {
                    output.text += &self.stop_filter.flush_text();
                    let id = format!("call_{}_{}", self.id, self.tool_call_count);
                    output.tool_calls.push(ToolCall { index: self.tool_call_count, id, name, arguments });
                    self.tool_call_count += 1;
                }
            }
            if self.stop_filter.is_stopped() || (self.tool_call_count > 0 && !self.request.allows_parallel_tool_calls) {
                output.stop_reason = Some(self.get_stop_reason());
                return Ok(());
            }
        }
        Ok(())
    }

    fn get_stop_reason(&self) -> StopReason {
        match self.stop_filter.get_matched_string() {
            _ if self.tool_call_count > 0 => StopReason::ToolCalls,
            Some(text) => StopReason::StopString(text.to_owned()),
            None => StopReason::StopToken,
        }
    }
}

fn build_chain_error(reason: &str) -> ApiError {
    GenerationError::ChainFailed(reason.to_owned()).into()
}
