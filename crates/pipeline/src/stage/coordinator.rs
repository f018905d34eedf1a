//! The first stage's part of a chain: connects the scheduler to the requests' event channels.

use crate::{
    ring::frame::Audit,
    scheduler::{ChainEstimate, EarlierOutput, Output, RequestId, Reservation, Scheduler, SchedulerConfig},
};
use layerpool_page_store::{PageFormat, PageKey};
use layerpool_types::{CacheScope, ChainPhase, GenerationError, GenerationEvent, GenerationRequest};
use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::{mpsc, oneshot};

/// Work that has been in flight this long is audited, and again at this interval.
pub const AUDIT_INTERVAL: Duration = Duration::from_secs(2);

/// A first stage that restarts gives the routers this long to resume their streams.
const RESUMPTION_PERIOD: Duration = Duration::from_secs(5);

/// How long one `SuspendAdmission` lasts, so that a chain recovers by itself if the sender is killed or resumed.
const SUSPENSION_PERIOD: Duration = Duration::from_secs(3);

/// How long a drain awaits a router that stays connected and does not acknowledge the end of a finished request.
const DELIVERY_PERIOD: Duration = Duration::from_secs(30);

pub enum CoordinatorCommand {
    SetPhase(ChainPhase),
    /// A chain that takes no requests drops the sender. The estimate omits stored pages, whose root key follows it.
    EstimateRequest {
        scope: CacheScope,
        prompt: Arc<[u32]>,
        conversation_key: u64,
        reply: oneshot::Sender<(ChainEstimate, PageKey)>,
    },
    Submit(RequestId, Box<(GenerationRequest, EarlierOutput)>, Client),
    /// The request's connection has ended. Unless it has failed, a drain lasts for `resumption_period` or until it returns.
    Cancel {
        id: RequestId,
        resumption_period: Duration,
    },
    /// A router is unreachable, and may have a stream of an earlier process. Starts `RESUMPTION_PERIOD` again, unless
    /// that has ended or this stage has seen its chain pending. Such a stream then counts as a request.
    ExtendResumptionPeriod,
    StorePrefix(CacheScope, Vec<u32>),
    ClearCache,
    /// Refuses new requests for `SUSPENSION_PERIOD`. The reply is that of `Coordinator::count_requests`.
    SuspendAdmission(oneshot::Sender<Option<usize>>),
}

pub struct Client {
    /// Equal for all connections of one request.
    pub stream_id: u64,
    pub events: mpsc::UnboundedSender<ClientMessage>,
}

pub enum ClientMessage {
    Event(GenerationEvent),
    Reservation(Reservation),
}

pub struct Coordinator {
    pub scheduler: Scheduler,
    epoch: u64,
    page_format: PageFormat,
    phase: ChainPhase,
    start_time: Instant,
    /// Until when `ExtendResumptionPeriod` has extended the period that began at `start_time`.
    extension_end: Option<Instant>,
    has_been_pending: bool,
    /// The chain became active after this stage had started, so no earlier process had requests.
    has_seen_activation: bool,
    suspension_end: Option<Instant>,
    clients: HashMap<RequestId, Client>,
    /// The finished requests whose last events may still be lost: each one's `Client::stream_id`, and until when it counts.
    deliveries: HashMap<RequestId, (u64, Instant)>,
    /// By `Client::stream_id`, until when a drain awaits each disconnected stream.
    resumption_deadlines: HashMap<u64, Instant>,
    /// The work that the latest audit did not find.
    missing_work: Option<(Instant, Audit)>,
}

impl Coordinator {
    pub fn new(config: SchedulerConfig) -> Self {
        Self {
            scheduler: Scheduler::new(config),
            epoch: config.epoch,
            page_format: config.page_format,
            phase: ChainPhase::Pending,
            start_time: Instant::now(),
            extension_end: None,
            has_been_pending: false,
            has_seen_activation: false,
            suspension_end: None,
            clients: HashMap::new(),
            deliveries: HashMap::new(),
            resumption_deadlines: HashMap::new(),
            missing_work: None,
        }
    }

    pub fn is_drained(&self) -> bool {
        self.phase == ChainPhase::Draining && self.count_requests().map_or(self.has_seen_activation, |count| count == 0)
    }

    /// The running, queued, undelivered and disconnected requests. `None` while a new stage has none, since routers may
    /// resume theirs.
    pub fn count_requests(&self) -> Option<usize> {
        let deadlines = self.resumption_deadlines.values().chain(self.deliveries.values().map(|(_, end)| end));
        let count =
            self.clients.len() + deadlines.chain(&self.extension_end).filter(|end| Instant::now() < **end).count();
        (count > 0 || self.start_time.elapsed() > RESUMPTION_PERIOD).then_some(count)
    }

    pub fn start_audit(&self) -> Option<Audit> {
        let (issued_at, audit) = self.scheduler.find_oldest_work()?;
        (issued_at.elapsed() > AUDIT_INTERVAL).then_some(audit)
    }

    /// Returns whether work was lost. An audit can overtake a datagram that is being repeated, so it must miss twice.
    pub fn handle_audit(&mut self, audit: Audit) -> bool {
        let missing_work = self.scheduler.find_oldest_work().filter(|work| work.1 == audit);
        std::mem::replace(&mut self.missing_work, missing_work) == missing_work && missing_work.is_some()
    }

    pub fn handle_command(&mut self, command: CoordinatorCommand) {
        let is_suspended = self.suspension_end.is_some_and(|end| Instant::now() < end);
        let is_serving = self.phase == ChainPhase::Active && self.scheduler.is_linked() && !is_suspended;
        match command {
            CoordinatorCommand::SetPhase(phase) => {
                self.phase = phase;
                match phase {
                    ChainPhase::Pending => self.has_been_pending = true,
                    ChainPhase::Active => self.has_seen_activation = self.has_been_pending,
                    ChainPhase::Draining => self.scheduler.handle_drain(),
                }
            }
            CoordinatorCommand::EstimateRequest { scope, prompt, conversation_key, reply } if is_serving => {
                let estimate = self.scheduler.build_estimate(scope, &prompt, conversation_key);
                _ = reply.send((estimate, self.page_format.derive_root_key(scope)));
            }
            CoordinatorCommand::EstimateRequest { .. } => {}
            CoordinatorCommand::Submit(id, submission, client) => {
                let (request, earlier) = *submission;
                self.resumption_deadlines.remove(&client.stream_id);
                self.deliveries.retain(|_, (stream_id, _)| *stream_id != client.stream_id);
                // The router has given up its earlier connection, which may not have timed out here yet.
                if let Some((&earlier_id, _)) =
                    self.clients.iter().find(|(_, other)| other.stream_id == client.stream_id)
                {
                    self.cancel_request(earlier_id);
                }
                if is_serving || (self.phase != ChainPhase::Pending && !earlier.delivered_tokens.is_empty()) {
                    self.clients.insert(id, client);
                    self.scheduler.handle_request(id, request, earlier, Instant::now());
                } else {
                    let reason = format!("the chain of epoch {} is not linked and active", self.epoch);
                    let event = GenerationEvent::Failed(GenerationError::Unavailable(reason));
                    _ = client.events.send(ClientMessage::Event(event));
                }
            }
            CoordinatorCommand::Cancel { id, resumption_period } => {
                let now = Instant::now();
                self.resumption_deadlines.retain(|_, deadline| now < *deadline);
                let finished_id = self.deliveries.remove(&id).map(|(stream_id, _)| stream_id);
                let stream_id = self.clients.get(&id).map(|client| client.stream_id).or(finished_id);
                self.resumption_deadlines.extend(stream_id.map(|stream_id| (stream_id, now + resumption_period)));
                self.cancel_request(id);
            }
            CoordinatorCommand::ExtendResumptionPeriod => {
                let now = Instant::now();
                if !self.has_been_pending && now < self.extension_end.unwrap_or(self.start_time + RESUMPTION_PERIOD) {
                    self.extension_end = Some(now + RESUMPTION_PERIOD);
                }
            }
            CoordinatorCommand::StorePrefix(scope, tokens) => self.scheduler.store_prefix(scope, &tokens),
            CoordinatorCommand::ClearCache => self.scheduler.clear_cache(),
            CoordinatorCommand::SuspendAdmission(reply) => {
                self.suspension_end = Some(Instant::now() + SUSPENSION_PERIOD);
                _ = reply.send(self.count_requests());
            }
        }
    }

    /// Delivers the scheduler's events and reservations, and returns its next other output.
    pub fn poll_output(&mut self) -> Option<Output> {
        loop {
            let (id, message) = match self.scheduler.poll_output()? {
                Output::Event(id, event) => (id, ClientMessage::Event(event)),
                Output::Reservation(id, reservation) => (id, ClientMessage::Reservation(reservation)),
                output => return Some(output),
            };
            let is_final = matches!(&message, ClientMessage::Event(event) if event.is_final());
            if let Some(client) = self.clients.get(&id) {
                if matches!(message, ClientMessage::Event(GenerationEvent::Finished(_))) {
                    self.deliveries.insert(id, (client.stream_id, Instant::now() + DELIVERY_PERIOD));
                }
                _ = client.events.send(message);
            }
            if is_final {
                self.clients.remove(&id);
            }
        }
    }

    fn cancel_request(&mut self, id: RequestId) {
        if self.clients.remove(&id).is_some() {
            self.scheduler.handle_cancellation(id, Instant::now());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scheduler::tests::CONFIG;

    #[test]
    fn drain_awaits_a_disconnected_stream_for_its_resumption_period() {
        let mut coordinator = Coordinator::new(CONFIG);
        coordinator.scheduler.handle_linked(1, Instant::now());
        coordinator.handle_command(CoordinatorCommand::SetPhase(ChainPhase::Pending));
        for (id, period_seconds, is_drained) in [(0, 3600, false), (1, 0, true)] {
            let submission = Box::new((GenerationRequest::new(vec![1; 5], 1), EarlierOutput::default()));
            let client = Client { stream_id: 7, events: mpsc::unbounded_channel().0 };
            coordinator.handle_command(CoordinatorCommand::SetPhase(ChainPhase::Active));
            coordinator.handle_command(CoordinatorCommand::Submit(id, submission, client));
            coordinator.handle_command(CoordinatorCommand::SetPhase(ChainPhase::Draining));
            coordinator.handle_command(CoordinatorCommand::Cancel {
                id,
                resumption_period: Duration::from_secs(period_seconds),
            });
            assert_eq!(coordinator.is_drained(), is_drained);
        }
    }

    #[test]
    fn only_a_stage_that_saw_its_chain_activate_is_drained_before_routers_can_resume() {
        use ChainPhase::{Active, Draining, Pending};
        for (phases, expected) in [(&[Pending, Active, Draining][..], true), (&[Active, Active, Draining], false)] {
            let mut coordinator = Coordinator::new(CONFIG);
            phases.iter().for_each(|phase| coordinator.handle_command(CoordinatorCommand::SetPhase(*phase)));
            assert_eq!(coordinator.is_drained(), expected, "{phases:?}");
        }
    }

    #[test]
    fn restarted_first_stage_of_a_draining_chain_awaits_a_router_that_is_cut_off_for_fourteen_seconds() {
        let mut coordinator = Coordinator::new(CONFIG);
        coordinator.handle_command(CoordinatorCommand::SetPhase(ChainPhase::Draining));
        let advance_time = |coordinator: &mut Coordinator, duration| {
            coordinator.start_time -= duration;
            coordinator.extension_end = coordinator.extension_end.map(|end| end - duration);
        };
        for _ in 0..14 {
            coordinator.handle_command(CoordinatorCommand::ExtendResumptionPeriod);
            advance_time(&mut coordinator, Duration::from_secs(1));
            assert!(!coordinator.is_drained());
        }
        advance_time(&mut coordinator, RESUMPTION_PERIOD);
        coordinator.handle_command(CoordinatorCommand::ExtendResumptionPeriod);
        assert!(coordinator.is_drained());
    }

    #[test]
    fn stage_that_saw_its_chain_pending_awaits_no_unreachable_router() {
        let mut coordinator = Coordinator::new(CONFIG);
        for phase in [ChainPhase::Pending, ChainPhase::Active, ChainPhase::Draining] {
            coordinator.handle_command(CoordinatorCommand::SetPhase(phase));
        }
        coordinator.handle_command(CoordinatorCommand::ExtendResumptionPeriod);
        assert!(coordinator.is_drained());
    }

    #[test]
    fn resumed_stream_keeps_its_start_time() {
        let (mut coordinator, now, age) = (Coordinator::new(CONFIG), Instant::now(), Duration::from_secs(9));
        coordinator.scheduler.handle_linked(1, now);
        let earlier = EarlierOutput { delivered_tokens: vec![1], age, ..EarlierOutput::default() };
        coordinator.scheduler.handle_request(0, GenerationRequest::new(vec![1; 5], 3), earlier, now);
        assert_eq!(coordinator.scheduler.find_oldest_start_time(), Some(now - age));
    }

    #[test]
    fn work_is_lost_once_two_consecutive_audits_miss_it() {
        let mut coordinator = Coordinator::new(CONFIG);
        coordinator.scheduler.handle_linked(1, Instant::now());
        let request = GenerationRequest::new(vec![1; 5], 1);
        coordinator.scheduler.handle_request(0, request, EarlierOutput::default(), Instant::now());
        let missed = Audit { slot: 0, end_position: 5, is_found: false };
        let (found, completed) = (Audit { is_found: true, ..missed }, Audit { end_position: 4, ..missed });
        let verdicts =
            [missed, found, missed, completed, completed, missed, missed].map(|audit| coordinator.handle_audit(audit));
        assert_eq!(verdicts, [false, false, false, false, false, false, true]);
    }
}
