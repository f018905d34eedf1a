//! The part of a stage's protocol that admits streams and shares their leases with the other stages.

use super::{Action, SUSPENSION_PERIOD, StageProtocol, Timer};
use crate::{
    ring::frame::Frame,
    scheduler::{ChainEstimate, RequestId},
    stage::{
        leases::LeaseQuery,
        request_table::{RequestTable, SubmittedRequest},
    },
};
use layerpool_types::{ChainPhase, PageScopes, StreamSummary};
use std::time::Instant;

impl StageProtocol {
    /// Whether this is a first stage that takes new requests.
    pub(super) fn is_admitting(&self) -> bool {
        self.requests.as_ref().is_some_and(RequestTable::is_serving) && !self.timers.contains_key(&Timer::Suspension)
    }

    /// `None` unless the stage takes new requests.
    pub fn build_estimate(
        &self,
        scopes: PageScopes,
        prompt: &[u32],
        conversation_key: u64,
        now: Instant,
    ) -> Option<ChainEstimate> {
        let requests = self.requests.as_ref().filter(|_| self.is_admitting())?;
        Some(requests.build_estimate(scopes, prompt, conversation_key, now))
    }

    pub fn handle_phase(&mut self, phase: ChainPhase) {
        let Some(requests) = &mut self.requests else { return };
        // No earlier process had requests of a chain that activates only now.
        if (requests.get_phase(), phase) == (Some(ChainPhase::Pending), ChainPhase::Active) {
            self.timers.remove(&Timer::Resumption);
        }
        if phase == ChainPhase::Draining {
            self.leases.mark_leases_as_early();
        }
        requests.set_phase(phase);
        self.has_outdated_requests = true;
    }

    /// `epoch` is the newest plan that has activated.
    pub fn handle_plan_epoch(&mut self, epoch: u64) {
        self.plan_epoch = epoch.max(self.address.chain.epoch);
        self.has_outdated_requests = true;
    }

    /// See `RequestTable::context_limit`.
    pub fn handle_context_limit(&mut self, context_tokens: u32) {
        self.requests.iter_mut().for_each(|requests| requests.context_limit = context_tokens);
        self.has_outdated_requests = true;
    }

    pub fn handle_request(&mut self, request: SubmittedRequest, now: Instant) {
        let admission_epoch = self.is_admitting().then_some(self.plan_epoch);
        if let Some(requests) = &mut self.requests {
            requests.handle_request(request, admission_epoch, &mut self.leases, now);
            self.has_outdated_requests = true;
        }
    }

    pub(super) fn update_requests(&mut self, now: Instant) {
        if let Some(requests) = self.requests.as_mut().filter(|_| std::mem::take(&mut self.has_outdated_requests)) {
            requests.update_requests(self.plan_epoch, &mut self.leases, now);
        }
    }

    /// See `RequestTable::handle_disconnection`.
    pub fn handle_disconnection(&mut self, id: RequestId, is_released: bool, now: Instant) {
        if let Some(requests) = &mut self.requests {
            requests.handle_disconnection(id, is_released, &mut self.leases, now);
        }
    }

    /// Makes the chain refuse new requests for `SUSPENSION_PERIOD`.
    pub fn handle_suspension(&mut self, now: Instant) {
        self.timers.insert(Timer::Suspension, now + SUSPENSION_PERIOD);
        if self.requests.is_none() {
            self.actions.push_back(Action::SendFrame(Frame::SuspendAdmission));
        }
    }

    /// See `LeaseTable::handle_reply`.
    pub fn handle_lease_reply(&mut self, query: LeaseQuery, stream_numbers: &[u64]) {
        self.leases.handle_reply(query, stream_numbers);
    }

    /// `None` while a stage that has just started has no lease, and may have lost some.
    pub(super) fn summarize_streams(&self) -> Option<StreamSummary> {
        let is_known = match self.requests {
            Some(_) => !self.timers.contains_key(&Timer::Resumption),
            None => self.has_received_leases,
        };
        Some(self.leases.summarize_leases(self.plan_epoch)).filter(|summary| is_known || summary.has_streams)
    }

    /// Whether a stream may get a lease of which this stage does not know yet.
    pub(super) fn may_grant_leases(&self) -> bool {
        match self.requests {
            Some(_) => self.is_admitting() || self.timers.contains_key(&Timer::Resumption),
            None => self.may_grant == Some(true),
        }
    }

    /// Stores changed leases, and at the first stage also sends them to the others.
    pub(super) fn publish_leases(&mut self) {
        let (has_changed, may_grant) = (self.leases.take_change(), self.may_grant_leases());
        if has_changed {
            self.actions.push_back(Action::StoreLeases(self.leases.get_leases().clone()));
        }
        if self.requests.is_some() && self.has_received_leases && (has_changed || self.may_grant != Some(may_grant)) {
            self.forward_leases(may_grant);
        }
    }

    pub(super) fn forward_leases(&mut self, may_grant: bool) {
        self.may_grant = Some(may_grant);
        let leases = self.leases.get_leases().clone();
        self.forward_frame(|fence| Frame::Leases { fence, leases, may_grant });
    }
}
