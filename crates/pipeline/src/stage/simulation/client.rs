//! A model of one request and its router, which compares each token with the reference's.

use super::{CONTEXT_TOKENS, FAULT_PERIOD};
use crate::{
    scheduler::{EarlierOutput, RequestId},
    stage::{leases::StreamId, protocol::StageProtocol, request_table::SubmittedRequest},
};
use layerpool_engine::Reference;
use layerpool_types::{GenerationError, GenerationEvent, GenerationRequest, NodeId, SampledToken, SamplingParameters};
use rand::{Rng, seq::IndexedRandom};
use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

const MAX_CUT_OFF_DURATION: Duration = Duration::from_secs(20);

pub struct Client {
    pub stream: StreamId,
    request: GenerationRequest,
    expected_tokens: Vec<SampledToken>,
    delivered_count: usize,
    /// The output of an earlier attempt, which may be wrong from any token on.
    draft_tokens: Vec<u32>,
    /// The request has not arrived, or its router is cut off, until then.
    silence_end: Instant,
    cancellation_time: Option<Instant>,
    is_open: bool,
    /// The first stage's id of the current connection.
    request_id: Option<RequestId>,
    /// A connection whose end the first stage has not seen yet.
    abandoned_id: Option<RequestId>,
    unread_events: VecDeque<GenerationEvent>,
}

impl Client {
    /// The prompt often continues a part of an `earlier` conversation.
    pub fn new(earlier: &[Self], reference: &mut Reference, random: &mut impl Rng, now: Instant) -> Self {
        let mut prompt = earlier.choose(random).map(|other| other.request.prompt.clone()).unwrap_or_default();
        prompt.truncate(random.random_range(0..CONTEXT_TOKENS as usize / 2));
        prompt.extend((0..random.random_range(1..CONTEXT_TOKENS / 3)).map(|_| random.random_range(40..120)));
        // The bias makes one token likely and a second possible, so predictions often hold and sometimes fail.
        let sampling = SamplingParameters {
            seed: random.random(),
            temperature: 10.0,
            frequency_penalty: 0.05,
            logit_bias: vec![(50, 200.0), (51, 175.0)],
            top_logprob_count: Some(2),
            ..SamplingParameters::default()
        };
        let request = GenerationRequest {
            sampling,
            ..GenerationRequest::new(prompt, random.random_range(1..CONTEXT_TOKENS / 6))
        };
        let mut expected_tokens = Vec::new();
        reference.generate_tokens(&request, |event| {
            if let GenerationEvent::Token(token) = event {
                expected_tokens.push(token);
            }
            true
        });
        let draft_count = if random.random_bool(0.3) { expected_tokens.len() } else { 0 };
        let draft_tokens =
            expected_tokens[..draft_count].iter().map(|token| token.id + u32::from(random.random_bool(0.03))).collect();
        let silence_end = now + random.random_range(Duration::ZERO..FAULT_PERIOD / 2);
        Self {
            stream: StreamId { router: NodeId([earlier.len() as u8; 32]), number: random.random() },
            request: GenerationRequest { user_key: random.random_range(0..2), ..request },
            expected_tokens,
            delivered_count: 0,
            draft_tokens,
            silence_end,
            cancellation_time: random
                .random_bool(0.25)
                .then(|| silence_end + Duration::from_millis(random.random_range(0..1000))),
            is_open: true,
            request_id: None,
            abandoned_id: None,
            unread_events: VecDeque::new(),
        }
    }

    pub fn is_open(&self) -> bool {
        self.is_open
    }

    pub fn needs_lease(&self) -> bool {
        self.is_open && self.delivered_count > 0
    }

    /// `None` while the router is cut off.
    pub fn answer_lease_query(&self, now: Instant) -> Option<Vec<u64>> {
        let has_stream = self.needs_lease() || self.request_id.is_some();
        (now >= self.silence_end).then(|| Vec::from_iter(has_stream.then_some(self.stream.number)))
    }

    pub fn enqueue_event(&mut self, id: RequestId, event: &GenerationEvent) {
        if self.request_id == Some(id) {
            self.unread_events.push_back(event.clone());
        }
    }

    pub fn reset_connection(&mut self) {
        self.abandoned_id = self.request_id.take().or(self.abandoned_id);
        self.unread_events.clear();
    }

    pub fn cut_off_router(&mut self, random: &mut impl Rng, now: Instant) {
        self.reset_connection();
        self.silence_end = self.silence_end.max(now + random.random_range(Duration::ZERO..MAX_CUT_OFF_DURATION));
    }

    /// Reads the events that have arrived, cancels, or connects as `new_id`.
    pub fn run_step(&mut self, first_stage: &mut StageProtocol, new_id: RequestId, now: Instant) {
        if let Some(id) = self.abandoned_id.take() {
            return first_stage.handle_disconnection(id, false, now);
        }
        if now < self.silence_end {
            return;
        }
        while let Some(event) = self.unread_events.pop_front() {
            self.read_event(event);
        }
        let is_complete = self.request_id.is_none() && self.delivered_count == self.expected_tokens.len();
        self.is_open &= !is_complete && self.cancellation_time.is_none_or(|time| now < time);
        if let Some(id) = self.request_id.take_if(|_| !self.is_open) {
            first_stage.handle_disconnection(id, true, now);
        } else if self.is_open && self.request_id.is_none() {
            self.request_id = Some(new_id);
            let earlier = EarlierOutput {
                delivered_tokens: self.expected_tokens[..self.delivered_count].iter().map(|token| token.id).collect(),
                draft_tokens: self.draft_tokens.clone(),
                ..EarlierOutput::default()
            };
            let request = SubmittedRequest {
                id: new_id,
                stream: self.stream,
                plan_epoch: (self.delivered_count > 0).then_some(1),
                request: self.request.clone(),
                earlier,
            };
            first_stage.handle_request(request, now);
        }
    }

    fn read_event(&mut self, event: GenerationEvent) {
        match event {
            GenerationEvent::Token(token) => {
                assert_eq!(
                    Some(&token),
                    self.expected_tokens.get(self.delivered_count),
                    "token {}",
                    self.delivered_count
                );
                self.delivered_count += 1;
            }
            GenerationEvent::Finished(_) => {
                assert_eq!(self.delivered_count, self.expected_tokens.len());
                self.is_open = false;
            }
            GenerationEvent::Failed(error) => {
                let is_outage = matches!(error, GenerationError::ChainFailed(_) | GenerationError::Unavailable(_));
                assert!(is_outage && self.delivered_count == 0, "{error} after {} tokens", self.delivered_count);
                self.reset_connection();
            }
            _ => {}
        }
    }
}
