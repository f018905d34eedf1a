//! The first stage's part of a chain: connects the scheduler to the requests' event channels.

use crate::{
    frame::{Audit, Completion, Work},
    scheduler::{ChainEstimate, Output, RequestId, Scheduler, SchedulerConfig, UnexpectedCompletion},
    statistics::Statistics,
};
use layerpool_types::{CacheScope, ChainPhase, GenerationError, GenerationEvent, GenerationRequest};
use std::{
    collections::HashMap,
    time::{Duration, Instant},
};
use tokio::sync::{mpsc, oneshot};

/// Work that has been in flight this long is audited, and again at this interval.
pub const AUDIT_INTERVAL: Duration = Duration::from_secs(2);

pub enum CoordinatorCommand {
    SetPhase(ChainPhase),
    /// A chain that takes no requests drops the sender.
    EstimateRequest {
        scope: CacheScope,
        prompt: Vec<u32>,
        conversation_key: u64,
        reply: oneshot::Sender<ChainEstimate>,
    },
    /// `max_tokens` bounds the events.
    Submit(RequestId, GenerationRequest, mpsc::UnboundedSender<GenerationEvent>),
    Cancel(RequestId),
}

pub struct Coordinator {
    config: SchedulerConfig,
    phase: ChainPhase,
    /// Present while the ring is linked. It lives for one incarnation, as does the prefix cache in it.
    scheduler: Option<Scheduler>,
    clients: HashMap<RequestId, mpsc::UnboundedSender<GenerationEvent>>,
    /// The work that the latest audit did not find.
    missing_work: Option<(Instant, Audit)>,
}

impl Coordinator {
    pub fn new(config: SchedulerConfig) -> Self {
        Self { config, phase: ChainPhase::Pending, scheduler: None, clients: HashMap::new(), missing_work: None }
    }

    pub fn get_scheduler(&self) -> Option<&Scheduler> {
        self.scheduler.as_ref()
    }

    pub fn is_drained(&self) -> bool {
        self.phase == ChainPhase::Draining && self.clients.is_empty()
    }

    pub fn handle_linked(&mut self) {
        self.scheduler.get_or_insert_with(|| Scheduler::new(self.config));
    }

    pub fn handle_broken(&mut self, reason: &str) {
        self.scheduler = None;
        for (_, client) in self.clients.drain() {
            _ = client.send(GenerationEvent::Failed(GenerationError::ChainFailed(reason.into())));
        }
    }

    pub fn handle_completion(&mut self, completion: Completion) -> Result<(), UnexpectedCompletion> {
        self.scheduler.as_mut().map_or(Ok(()), |scheduler| scheduler.handle_completion(completion, Instant::now()))
    }

    pub fn start_audit(&self) -> Option<Audit> {
        let (issued_at, audit) = self.scheduler.as_ref()?.find_oldest_work()?;
        (issued_at.elapsed() > AUDIT_INTERVAL).then_some(audit)
    }

    /// Returns whether work was lost. An audit can overtake a datagram that is being repeated, so it must miss twice.
    pub fn handle_audit(&mut self, audit: Audit) -> bool {
        let missing_work = self.scheduler.as_ref().and_then(Scheduler::find_oldest_work).filter(|work| work.1 == audit);
        std::mem::replace(&mut self.missing_work, missing_work) == missing_work && missing_work.is_some()
    }

    pub fn handle_command(&mut self, command: CoordinatorCommand) {
        let is_active = self.phase == ChainPhase::Active;
        match (command, &mut self.scheduler) {
            (CoordinatorCommand::SetPhase(phase), scheduler) => {
                self.phase = phase;
                scheduler.iter_mut().filter(|_| phase == ChainPhase::Draining).for_each(Scheduler::handle_drain);
            }
            (CoordinatorCommand::EstimateRequest { scope, prompt, conversation_key, reply }, Some(scheduler))
                if is_active =>
            {
                _ = reply.send(scheduler.build_estimate(scope, &prompt, conversation_key));
            }
            (CoordinatorCommand::Submit(id, request, client), Some(scheduler)) if is_active => {
                self.clients.insert(id, client);
                scheduler.handle_request(id, request, Instant::now());
            }
            (CoordinatorCommand::Submit(_, _, client), _) => {
                let reason = format!("the chain of epoch {} is not linked and active", self.config.epoch);
                _ = client.send(GenerationEvent::Failed(GenerationError::Unavailable(reason)));
            }
            (CoordinatorCommand::Cancel(id), Some(scheduler)) if self.clients.contains_key(&id) => {
                self.clients.remove(&id);
                scheduler.handle_cancellation(id, Instant::now());
            }
            (CoordinatorCommand::EstimateRequest { .. } | CoordinatorCommand::Cancel(_), _) => {}
        }
    }

    /// Delivers the scheduler's events, and passes its new work to `submit_work`.
    pub fn dispatch_outputs(&mut self, statistics: &Statistics, mut submit_work: impl FnMut(Work, Vec<u32>)) {
        while let Some(output) = self.scheduler.as_mut().and_then(Scheduler::poll_output) {
            match output {
                Output::Work(work, tokens) => submit_work(work, tokens),
                Output::Event(id, event) => {
                    let is_final = event.is_final();
                    if let Some(client) = self.clients.get(&id) {
                        _ = client.send(event);
                    }
                    if is_final {
                        self.clients.remove(&id);
                    }
                }
                Output::DecodeStep(step) => statistics.record_decode(step),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scheduler::tests::CONFIG;

    #[test]
    fn work_is_lost_once_two_consecutive_audits_miss_it() {
        let mut coordinator = Coordinator::new(CONFIG);
        coordinator.handle_linked();
        coordinator.handle_command(CoordinatorCommand::SetPhase(ChainPhase::Active));
        coordinator.handle_command(CoordinatorCommand::Submit(
            0,
            GenerationRequest::new(vec![1; 5], 1),
            mpsc::unbounded_channel().0,
        ));
        let missed = Audit { slot: 0, end_position: 5, is_found: false };
        let (found, completed) = (Audit { is_found: true, ..missed }, Audit { end_position: 4, ..missed });
        let verdicts =
            [missed, found, missed, completed, completed, missed, missed].map(|audit| coordinator.handle_audit(audit));
        assert_eq!(verdicts, [false, false, false, false, false, false, true]);
    }
}
