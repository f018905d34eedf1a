//! The ring protocol of one stage.
//!
//! Each stage keeps a link to the next, and the last to the first. The first stage sends `Begin` with a random
//! incarnation and serves once it returns. A stage whose inbound link ends or is replaced may have missed frames, so it
//! forgets its sessions and sends `Broken`, which makes the first stage suspend its streams and begin again. A `Broken`
//! can be lost only on another link that fails, whose receiver then sends its own. Should work get lost in any other
//! way, an `Audit` of it comes back without finding it, which also ends the incarnation.
//!
//! Confirmed pages outlast an incarnation, unless `Begin` returns with another `CacheIdentity` than before.

pub mod coordinator;
pub mod host;
pub mod stage_pages;
pub mod statistics;

use crate::{
    executor::{
        Submission, WorkInput,
        compute::{Command, ComputeThread, ExecutorId},
    },
    ring::{
        datagram_relay::Acknowledgement,
        frame::{CacheIdentity, Fence, Frame, PageMessage, RestoreRequest, RestoreResult, Work},
        link::{FrameSender, OutboundEvent, StageAddress, run_inbound_link},
    },
    scheduler::Output,
    stage::{
        coordinator::{AUDIT_INTERVAL, Coordinator, CoordinatorCommand},
        stage_pages::{PageOutcome, StagePages},
        statistics::Statistics,
    },
};
use layerpool_transport::Connection;
use layerpool_types::Chain;
use std::{sync::Arc, time::Instant};
use tokio::sync::{mpsc, watch};
use tokio_util::task::AbortOnDropHandle;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StageStatus {
    /// At the first stage: the whole ring shares an incarnation. Elsewhere: this stage has one.
    pub is_linked: bool,
    /// At the first stage: the chain is draining, and its last request has ended.
    pub is_drained: bool,
    /// The first stage had requests when this stage last heard from it.
    pub has_requests: bool,
    /// As `StageDriver::outage_start_time`.
    pub outage_start_time: Option<Instant>,
    pub running_count: usize,
    /// At the first stage: the arrival of the oldest request that has been admitted.
    pub oldest_start_time: Option<Instant>,
}

pub enum StageCommand {
    AcceptLink(Connection),
    /// A decode frame that arrived as datagrams.
    AcceptFrame(Frame, Instant, Acknowledgement),
    Coordinate(CoordinatorCommand),
}

pub struct StageChannels {
    pub commands: mpsc::UnboundedReceiver<StageCommand>,
    pub outbound_events: mpsc::UnboundedReceiver<OutboundEvent>,
    pub violations: mpsc::UnboundedReceiver<(Fence, String)>,
}

pub struct StageDriver {
    pub chain: Arc<Chain>,
    pub address: StageAddress,
    pub max_activation_bytes: usize,
    pub compute: ComputeThread,
    pub executor_id: ExecutorId,
    pub outbound: FrameSender,
    /// Present at the first stage.
    pub coordinator: Option<Coordinator>,
    pub statistics: Arc<Statistics>,
    pub status: watch::Sender<StageStatus>,
    pub fence: Option<Fence>,
    pub pages: StagePages,
    /// The scheduler whose pages this stage holds, and this stage's term of the digest.
    pub cache_identity: CacheIdentity,
    /// By slot, the newest decode step of this incarnation that has arrived.
    pub decode_serials: Vec<u64>,
    /// The latest `Frame::HasRequests` that this stage has sent or received.
    pub request_state: Option<(Fence, bool)>,
    /// When the incarnation of `request_state` ended, at a later stage.
    pub outage_start_time: Option<Instant>,
}

/// Each link has its own channel, so that no frame of a replaced link is read later.
struct InboundLink {
    frames: mpsc::UnboundedReceiver<(Frame, Instant)>,
    replacements: mpsc::Sender<Connection>,
    _task: AbortOnDropHandle<()>,
}

impl StageDriver {
    pub async fn run_protocol(mut self, mut channels: StageChannels) {
        let mut inbound: Option<InboundLink> = None;
        let mut audit_timer = tokio::time::interval(AUDIT_INTERVAL);
        audit_timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                Some((frame, received_at)) = async { inbound.as_mut()?.frames.recv().await } => {
                    self.handle_frame(frame, received_at);
                }
                Some(command) = channels.commands.recv() => match command {
                    StageCommand::AcceptLink(connection) if connection.is_replacement() => {
                        _ = inbound.as_ref().map(|link| link.replacements.try_send(connection).is_ok());
                    }
                    StageCommand::AcceptLink(connection) => {
                        inbound = Some(self.start_inbound_link(connection));
                        self.break_chain(format!("the link into stage {} was reopened", self.address.stage_index));
                    }
                    StageCommand::AcceptFrame(frame, received_at, acknowledgement) => {
                        // A copy of this node's process can get the datagrams, but never has this incarnation.
                        if self.fence.is_some() && frame.get_fence() == self.fence {
                            self.handle_frame(frame, received_at);
                            acknowledgement.send_datagram();
                        }
                    }
                    StageCommand::Coordinate(command) => {
                        if let Some(coordinator) = &mut self.coordinator {
                            coordinator.handle_command(command);
                        }
                    }
                },
                Some(event) = channels.outbound_events.recv() => match event {
                    OutboundEvent::Lost(error) => {
                        self.break_chain(format!("the link out of stage {} failed: {error}", self.address.stage_index));
                    }
                },
                Some(outcome) = self.pages.receive_outcome() => self.handle_page_outcome(outcome),
                Some((fence, reason)) = channels.violations.recv() => {
                    tracing::error!(?fence, reason, "a stage refused work");
                    if self.fence == Some(fence) {
                        self.cache_identity.digest = rand::random();
                        self.break_chain(reason);
                    }
                }
                _ = audit_timer.tick(), if self.coordinator.is_some() => {
                    if let Some((fence, audit)) = self.fence.zip(self.coordinator.as_ref().and_then(Coordinator::start_audit)) {
                        self.compute.send_command(Command::Audit(self.executor_id, fence, audit));
                    }
                }
                else => return,
            }
            self.dispatch_outputs();
            if let Some((fence, count)) =
                self.fence.zip(self.coordinator.as_ref().and_then(Coordinator::count_requests))
            {
                self.forward_request_state(fence, count > 0);
            }
            self.publish_status();
        }
    }

    fn dispatch_outputs(&mut self) {
        while let Some(output) = self.coordinator.as_mut().and_then(Coordinator::poll_output) {
            match output {
                Output::Work(work, tokens) => {
                    self.statistics.record_issued_work(&work);
                    self.submit_work(work, WorkInput::Tokens(tokens), Instant::now());
                }
                Output::CancelChunks { slot } => {
                    self.cancel_chunks(slot);
                    self.compute.send_command(Command::ConfirmCancellation(self.executor_id, slot));
                }
                Output::FindPages { slot, parent, tokens } => self.pages.start_lookup(slot, parent, tokens),
                Output::Pages(message @ PageMessage::Restore(RestoreRequest { slot, .. })) => {
                    self.handle_page_message(message);
                    self.send_page_message(PageMessage::Restored(RestoreResult {
                        slot,
                        page_count: u32::MAX,
                        ..RestoreResult::default()
                    }));
                }
                Output::Pages(message) => self.handle_page_message(message),
                Output::DecodeStep(step) => self.statistics.record_decode(step),
                Output::CacheHits(hits) => self.pages.get_service().record_hits(hits),
                Output::Event(..) | Output::Reservation(..) => unreachable!("the coordinator delivers events"),
            }
        }
    }

    fn forward_request_state(&mut self, fence: Fence, has_requests: bool) {
        self.outage_start_time = None;
        let is_changed = self.request_state.replace((fence, has_requests)) != Some((fence, has_requests));
        if is_changed && self.address.stage_index + 1 < self.chain.stages.len() {
            self.outbound.send_frame(Frame::HasRequests(fence, has_requests));
        }
    }

    fn submit_work(&self, work: Work, input: WorkInput, received_at: Instant) {
        self.pages.prepare_pages(self.fence, &work.allocations);
        self.compute.send_command(Command::Submit(self.executor_id, Submission { work, input, received_at }));
    }

    fn cancel_chunks(&self, slot: u32) {
        // The frame is queued first, so that it precedes the compute thread's `Cancelled`.
        if let Some(fence) = self.fence.filter(|_| self.address.stage_index + 1 < self.chain.stages.len()) {
            self.outbound.send_frame(Frame::Cancel(fence, slot));
        }
        self.compute.send_command(Command::CancelChunks(self.executor_id, slot));
    }

    fn handle_page_message(&mut self, message: PageMessage) {
        match &message {
            PageMessage::Store(request) => self.pages.writer.store_pages(request),
            PageMessage::Restore(request) => self.pages.start_restore(request.clone()),
            PageMessage::Restored(result) => return self.pages.finish_restore(*result),
        }
        if self.address.stage_index + 1 < self.chain.stages.len() {
            self.send_page_message(message);
        }
    }

    fn handle_page_outcome(&mut self, outcome: PageOutcome) {
        match (outcome, self.coordinator.as_mut().map(|coordinator| &mut coordinator.scheduler)) {
            (PageOutcome::Found { slot, token_count }, Some(scheduler)) => {
                scheduler.handle_found_pages(slot, token_count, Instant::now())
            }
            (PageOutcome::Restored(result), Some(scheduler)) => scheduler.handle_restored_pages(result, Instant::now()),
            (PageOutcome::Restored(result), None) => self.send_page_message(PageMessage::Restored(result)),
            (PageOutcome::Found { .. }, None) => {}
        }
    }

    fn send_page_message(&self, message: PageMessage) {
        if let Some(fence) = self.fence {
            self.outbound.send_frame(Frame::Pages(fence, message));
        }
    }

    fn start_inbound_link(&self, connection: Connection) -> InboundLink {
        let (sender, frames) = mpsc::unbounded_channel();
        let (replacements, replacement_receiver) = mpsc::channel(1);
        let (compute, max_bytes, stage_index) =
            (self.compute.clone(), self.max_activation_bytes, self.address.stage_index);
        let task = tokio::spawn(async move {
            let forward_frame = |frame| _ = sender.send((frame, Instant::now()));
            let Err(error) =
                run_inbound_link(connection, replacement_receiver, &compute, max_bytes, forward_frame).await;
            forward_frame(Frame::Broken { reason: format!("the link into stage {stage_index} failed: {error}") });
        });
        InboundLink { frames, replacements, _task: AbortOnDropHandle::new(task) }
    }

    fn handle_frame(&mut self, frame: Frame, received_at: Instant) {
        if let Frame::Work(fence, ..)
        | Frame::Completion(fence, _)
        | Frame::Pages(fence, _)
        | Frame::Cancel(fence, _)
        | Frame::Cancelled(fence, _) = frame
        {
            // Frames of an earlier incarnation are still on their way after every reset.
            if self.fence != Some(fence) || !self.record_decode_serial(&frame) {
                return;
            }
        }
        match (frame, &mut self.coordinator) {
            (Frame::Broken { reason }, _) => self.break_chain(reason),
            (Frame::Begin(fence, identity), None) if fence.chain == self.address.chain => {
                self.begin_incarnation(fence, identity)
            }
            (Frame::Begin(fence, identity), Some(coordinator)) if self.fence == Some(fence) => {
                coordinator.scheduler.handle_linked(identity.digest, Instant::now());
            }
            (Frame::Work(_, work, activations), None) => {
                self.submit_work(work, WorkInput::Activations(activations), received_at)
            }
            (Frame::HasRequests(fence, has_requests), None) if self.fence == Some(fence) => {
                self.forward_request_state(fence, has_requests)
            }
            (Frame::Pages(_, message), _) => self.handle_page_message(message),
            (Frame::Completion(fence, completion), Some(coordinator)) => {
                if let Err(error) = coordinator.scheduler.handle_completion(completion, Instant::now()) {
                    tracing::error!(?fence, %error, "the first stage refused a completion");
                    self.cache_identity.digest = rand::random();
                    self.break_chain(error.to_string());
                }
            }
            (Frame::Cancel(_, slot), None) => self.cancel_chunks(slot),
            (Frame::Cancelled(_, slot), None) => {
                self.compute.send_command(Command::ConfirmCancellation(self.executor_id, slot))
            }
            (Frame::Cancelled(_, slot), Some(coordinator)) => {
                coordinator.scheduler.handle_cancelled_chunks(slot, Instant::now())
            }
            (Frame::Audit(fence, audit), None) => {
                self.compute.send_command(Command::Audit(self.executor_id, fence, audit))
            }
            (Frame::Audit(fence, audit), Some(coordinator)) if self.fence == Some(fence) => {
                let is_lost = coordinator.handle_audit(audit);
                if is_lost {
                    tracing::error!(?fence, ?audit, "no stage holds work that is in flight");
                    self.break_chain(format!("work of slot {} was lost between two stages", audit.slot));
                }
            }
            _ => {}
        }
    }

    /// Returns `false` for a duplicate.
    fn record_decode_serial(&mut self, frame: &Frame) -> bool {
        let Some((slot, serial)) = frame.get_decode_serial() else { return true };
        let newest = self.decode_serials.get_mut(slot as usize).filter(|newest| **newest < serial);
        newest.map(|newest| *newest = serial).is_some()
    }

    /// `previous` has the digest of the stages before this one.
    fn begin_incarnation(&mut self, fence: Fence, previous: CacheIdentity) {
        if self.cache_identity.scheduler_id != previous.scheduler_id {
            self.cache_identity = CacheIdentity { digest: rand::random(), ..previous };
        }
        self.pages.cancel_reads();
        self.fence = Some(fence);
        self.decode_serials = vec![0; self.chain.get_max_session_count() as usize];
        self.compute.send_command(Command::Reset(self.executor_id, self.fence));
        let digest = previous.digest.wrapping_add(self.cache_identity.digest);
        self.outbound.send_frame(Frame::Begin(fence, CacheIdentity { digest, ..previous }));
    }

    fn break_chain(&mut self, reason: String) {
        tracing::debug!(epoch = self.chain.epoch, reason, "incarnation ended");
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.scheduler.handle_broken(&reason);
            self.begin_incarnation(
                Fence { chain: self.address.chain, incarnation: rand::random() },
                CacheIdentity { digest: 0, ..self.cache_identity },
            );
        } else {
            self.fence = None;
            self.outage_start_time.get_or_insert_with(Instant::now);
            self.pages.cancel_reads();
            self.compute.send_command(Command::Reset(self.executor_id, None));
            self.outbound.send_frame(Frame::Broken { reason });
        }
    }

    fn publish_status(&self) {
        let scheduler = self.coordinator.as_ref().map(|coordinator| &coordinator.scheduler);
        let status = StageStatus {
            is_linked: scheduler.map_or(self.fence.is_some(), |scheduler| scheduler.is_linked()),
            is_drained: self.coordinator.as_ref().is_some_and(Coordinator::is_drained),
            has_requests: self.request_state.is_some_and(|(_, has_requests)| has_requests),
            outage_start_time: self.outage_start_time,
            oldest_start_time: scheduler.and_then(|scheduler| scheduler.find_oldest_start_time()),
            running_count: scheduler.map_or(0, |scheduler| scheduler.count_running()),
        };
        self.status.send_if_modified(|current| std::mem::replace(current, status) != status);
    }
}
