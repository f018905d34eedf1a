//! The first stage's requests: which it accepts, and which stream each one serves. Performs no I/O.

use super::leases::{Lease, LeaseTable, StreamId};
use crate::scheduler::{ChainEstimate, EarlierOutput, Output, RequestId, Scheduler, SchedulerConfig};
use layerpool_types::{ChainId, ChainPhase, GenerationError, GenerationEvent, GenerationRequest, PageScopes};
use std::{
    collections::{BTreeMap, VecDeque},
    time::Instant,
};

/// An idle chain's speed counts as unknown after this many of its decode steps' time, since only a request can show
/// that it has recovered. A slow chain then computes at most a fifth of the time, with answers of 200 tokens.
const SPEED_LIFETIME_STEPS: f32 = 1000.0;

/// A request, or the rest of one, as one connection of its router delivers it.
pub struct SubmittedRequest {
    pub id: RequestId,
    pub stream: StreamId,
    /// The stream's plan, if it has output.
    pub plan_epoch: Option<u64>,
    pub request: GenerationRequest,
    pub earlier: EarlierOutput,
}

struct Connection {
    stream: StreamId,
    has_output: bool,
    /// The prompt and `max_tokens` together.
    token_count: usize,
    /// Its lease remains, since the last events may still be lost.
    is_finished: bool,
}

pub struct RequestTable {
    pub scheduler: Scheduler,
    chain: ChainId,
    /// `None` until the node has told the stage.
    phase: Option<ChainPhase>,
    /// A request without output that may grow beyond this returns to its router, since it could not move to the next chain.
    pub context_limit: u32,
    connections: BTreeMap<RequestId, Connection>,
    refusals: VecDeque<Output>,
    /// When the latest request ended.
    disconnection_time: Option<Instant>,
}

impl RequestTable {
    pub fn new(chain: ChainId, config: SchedulerConfig) -> Self {
        Self {
            scheduler: Scheduler::new(config),
            chain,
            phase: None,
            context_limit: u32::MAX,
            connections: BTreeMap::new(),
            refusals: VecDeque::new(),
            disconnection_time: None,
        }
    }

    pub fn get_phase(&self) -> Option<ChainPhase> {
        self.phase
    }

    pub fn set_phase(&mut self, phase: ChainPhase) {
        self.phase = Some(phase);
        if phase == ChainPhase::Draining {
            self.scheduler.handle_drain();
        }
    }

    pub fn is_serving(&self) -> bool {
        self.phase == Some(ChainPhase::Active) && self.scheduler.is_linked()
    }

    pub fn build_estimate(
        &self,
        scopes: PageScopes,
        prompt: &[u32],
        conversation_key: u64,
        now: Instant,
    ) -> ChainEstimate {
        let estimate = self.scheduler.build_estimate(scopes, prompt, conversation_key);
        let is_stale = estimate.request_count + estimate.flex_request_count == 0
            && self
                .disconnection_time
                .is_some_and(|time| (now - time).as_secs_f32() > SPEED_LIFETIME_STEPS * estimate.token_seconds);
        ChainEstimate { token_seconds: if is_stale { 0.0 } else { estimate.token_seconds }, ..estimate }
    }

    /// `admission_epoch` is the plan of new requests. Without one, only a stream that already has output is accepted.
    pub fn handle_request(
        &mut self,
        SubmittedRequest { id, stream, plan_epoch, request, earlier }: SubmittedRequest,
        admission_epoch: Option<u64>,
        leases: &mut LeaseTable,
        now: Instant,
    ) {
        // The router has given up its earlier connection, which may not have timed out here yet.
        if let Some((&earlier_id, _)) = self.connections.iter().find(|(_, other)| other.stream == stream) {
            self.handle_disconnection(earlier_id, false, leases, now);
            self.refuse_request(earlier_id, "the stream has another connection".into());
        }
        let has_served = matches!(self.phase, Some(ChainPhase::Active | ChainPhase::Draining));
        match plan_epoch.or(admission_epoch).filter(|_| has_served) {
            Some(epoch) if self.chain.is_listed_by(epoch) => {
                leases.attach_lease(stream, Lease { plan_epoch: epoch, is_early: plan_epoch.is_some() });
                let token_count = request.prompt.len() + request.max_tokens as usize;
                self.connections.insert(
                    id,
                    Connection { stream, has_output: plan_epoch.is_some(), token_count, is_finished: false },
                );
                self.scheduler.handle_request(id, request, earlier, now);
            }
            Some(epoch) => self.refuse_request(id, format!("plan {epoch} does not list chain {}", self.chain)),
            None => self.refuse_request(id, format!("chain {} is not linked and active", self.chain)),
        }
    }

    /// Keeps the requests from delaying a planned change. One without output belongs to the plan `plan_epoch`. A flex
    /// request that holds an earlier plan, or a draining chain, no longer waits for all others.
    pub fn update_requests(&mut self, plan_epoch: u64, leases: &mut LeaseTable, now: Instant) {
        let is_too_long =
            |connection: &Connection| !connection.has_output && connection.token_count > self.context_limit as usize;
        for id in Vec::from_iter(self.connections.iter().filter(|(_, other)| is_too_long(other)).map(|(id, _)| *id)) {
            self.handle_disconnection(id, true, leases, now);
            self.refusals.push_back(Output::Event(id, GenerationEvent::Failed(GenerationError::ModelChanged)));
        }
        for (&id, connection) in &self.connections {
            if !connection.has_output {
                leases.advance_lease(connection.stream, plan_epoch);
            }
            let is_outdated =
                leases.get_leases().get(&connection.stream).is_some_and(|lease| lease.plan_epoch < plan_epoch);
            if is_outdated || self.phase == Some(ChainPhase::Draining) {
                self.scheduler.promote_request(id, now);
            }
        }
    }

    /// The request's connection has ended. Unless its lease `is_released`, the router may resume the stream.
    pub fn handle_disconnection(&mut self, id: RequestId, is_released: bool, leases: &mut LeaseTable, now: Instant) {
        let Some(Connection { stream, is_finished, .. }) = self.connections.remove(&id) else { return };
        self.disconnection_time = Some(now);
        match is_released {
            true => leases.release_lease(stream),
            false => leases.detach_lease(stream, now),
        }
        match (is_finished, is_released) {
            (true, _) => {}
            (false, true) => self.scheduler.handle_client_cancellation(id, now),
            (false, false) => self.scheduler.handle_cancellation(id, now),
        }
    }

    pub fn poll_output(&mut self, leases: &mut LeaseTable) -> Option<Output> {
        let output = self.scheduler.poll_output().or_else(|| self.refusals.pop_front())?;
        match &output {
            Output::Event(id, GenerationEvent::Started { .. }) => {
                self.connections.entry(*id).and_modify(|connection| connection.has_output = true);
            }
            Output::Event(id, GenerationEvent::Finished(_)) => {
                self.connections.entry(*id).and_modify(|connection| connection.is_finished = true);
            }
            Output::Event(id, GenerationEvent::Failed(_)) => {
                self.connections.remove(id).inspect(|connection| leases.release_lease(connection.stream));
            }
            _ => {}
        }
        Some(output)
    }

    fn refuse_request(&mut self, id: RequestId, reason: String) {
        self.refusals.push_back(Output::Event(id, GenerationEvent::Failed(GenerationError::Unavailable(reason))));
    }
}
