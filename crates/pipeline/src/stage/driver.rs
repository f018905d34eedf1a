//! Runs a `StageProtocol`: feeds it the links, timers and commands, and carries out its actions.

use super::{
    host::StageHost,
    protocol::{Action, StageProtocol, StageStatus},
    request_table::SubmittedRequest,
    retained_rows::RetainedRows,
    stage_pages::{PageWriter, StagePages},
    statistics::Statistics,
    tile_encoder::TileEncoder,
};
use crate::{
    draft_model::DraftCommand,
    executor::{
        ExecutorCommand, ExecutorContext, SpeculativeTimes,
        compute::{Command, ExecutorId},
    },
    ring::{
        datagram_relay::Acknowledgement,
        flow_control::ChunkBuffer,
        frame::{Fence, Frame, MemberMessage, PageMessage, Timing, Work},
        heartbeat::MAX_MESSAGE_BYTES,
        link::{FrameSender, OutboundEvent, StageAddress, run_inbound_link},
        member_link::{MemberReaders, MemberSender},
    },
    scheduler::{ChainEstimate, DraftRun, Output, RequestId, TileId},
    stage::leases::LeaseQuery,
};
use layerpool_engine::StageModel;
use layerpool_page_store::{PageFormat, PageKey};
use layerpool_transport::Connection;
use layerpool_types::{ChainPhase, ComputeSpeed, GenerationError, GenerationEvent, PageScopes};
use std::{collections::HashMap, sync::Arc, time::Instant};
use tokio::sync::{mpsc, oneshot, watch};
use tokio_util::task::{AbortOnDropHandle, JoinMap};

pub enum StageCommand {
    /// With the sender's stage index, unless the link is a hop of the ring.
    AcceptLink(Connection, Option<usize>),
    /// A decode frame that arrived as datagrams.
    AcceptFrame(Box<Frame>, Acknowledgement),
    /// A decode work from the group's first member.
    AcceptMemberWork(Box<Frame>),
    ReportViolation(Fence, String),
    SetPhase(ChainPhase),
    SetPlanEpoch(u64),
    SetContextLimit(u32),
    SetStageSpeeds(Vec<(u32, ComputeSpeed)>),
    /// A chain that takes no requests drops the sender. The estimate omits stored pages, whose root key follows it.
    EstimateRequest {
        scopes: PageScopes,
        prompt: Arc<[u32]>,
        conversation_key: u64,
        reply: oneshot::Sender<(ChainEstimate, PageKey)>,
    },
    Submit(Box<SubmittedRequest>, mpsc::UnboundedSender<GenerationEvent>),
    /// Follows each `Submit`.
    Disconnect {
        id: RequestId,
        is_released: bool,
    },
    AcceptLeaseReply(LeaseQuery, Vec<u64>),
    AcceptTile(TileId, Result<Vec<f32>, GenerationError>),
    StorePrefix {
        scopes: PageScopes,
        cache_generation: u64,
        tokens: Vec<u32>,
    },
    SetDrafterLink(Option<mpsc::UnboundedSender<(RequestId, DraftCommand)>>),
    AcceptDrafts(RequestId, DraftRun),
    ClearCache,
    SuspendAdmission,
}

pub struct StageDriver {
    pub protocol: StageProtocol,
    pub host: Arc<StageHost>,
    pub address: StageAddress,
    /// Of the latest decode work, if this is the first stage.
    pub round_trip_end: Instant,
    pub page_format: PageFormat,
    pub max_activation_bytes: usize,
    pub executor_id: ExecutorId,
    pub outbound: FrameSender,
    pub inbound: Option<InboundLink>,
    /// Only a first stage charges it. Each inbound link has its own.
    pub issued_chunks: ChunkBuffer,
    pub members: MemberSender,
    pub member_links: MemberLinks,
    pub member_readers: MemberReaders,
    pub pages: StagePages,
    pub drafter: Option<mpsc::UnboundedSender<(RequestId, DraftCommand)>>,
    pub tile_encoder: Option<TileEncoder>,
    pub clients: HashMap<RequestId, mpsc::UnboundedSender<GenerationEvent>>,
    pub commands: mpsc::UnboundedSender<StageCommand>,
    pub status: watch::Sender<StageStatus>,
}

/// Each link has its own channel, so that no frame of a replaced link is read later.
pub struct InboundLink {
    frames: mpsc::UnboundedReceiver<Frame>,
    replacements: mpsc::Sender<Connection>,
    _task: AbortOnDropHandle<()>,
}

/// The links from the other members of a group, by their stage index. Contributions go straight to the compute thread.
#[derive(Default)]
pub struct MemberLinks {
    replacements: HashMap<usize, mpsc::Sender<Connection>>,
    /// Each ends with its link's error. Replacing one aborts it, so a replaced link reports nothing.
    tasks: JoinMap<usize, std::io::Error>,
}

impl StageDriver {
    /// Runs until dropped.
    pub async fn run_protocol(
        mut self,
        mut commands: mpsc::UnboundedReceiver<StageCommand>,
        mut outbound_events: mpsc::UnboundedReceiver<OutboundEvent>,
    ) {
        let mut timer = std::pin::pin!(tokio::time::sleep_until(Instant::now().into()));
        let mut releases = self.issued_chunks.watch_releases();
        loop {
            let deadline = self.protocol.poll_timeout().map(tokio::time::Instant::from);
            if let Some(deadline) = deadline.filter(|deadline| *deadline != timer.deadline()) {
                timer.as_mut().reset(deadline);
            }
            tokio::select! {
                Some(frame) = async { self.inbound.as_mut()?.frames.recv().await } => {
                    self.protocol.handle_frame(frame, Instant::now());
                }
                Some(command) = commands.recv() => self.handle_command(command, Instant::now()),
                Some((member_index, Ok(error))) = self.member_links.tasks.join_next() => {
                    self.protocol.handle_member_link(member_index, Err(error.to_string()), Instant::now());
                }
                Ok(()) = releases.changed() => {
                    let row_count = self.issued_chunks.get_totals().count_held_rows() as u32;
                    _ = self.protocol.get_scheduler_mut().map(|scheduler| scheduler.handle_buffered_rows(row_count, Instant::now()));
                }
                Some(OutboundEvent::Lost(error)) = outbound_events.recv() => {
                    let reason = format!("the link out of stage {} failed: {error}", self.address.stage_index);
                    self.protocol.handle_break(reason, Instant::now());
                }
                Some(outcome) = self.pages.receive_outcome() => self.protocol.handle_page_outcome(outcome, Instant::now()),
                () = &mut timer, if deadline.is_some() => self.protocol.handle_timeout(Instant::now()),
            }
            let now = Instant::now();
            while let Some(action) = self.protocol.poll_action(now) {
                self.perform_action(action);
            }
            if let Some((encoder, scheduler)) = self.tile_encoder.as_mut().zip(self.protocol.get_scheduler_mut()) {
                encoder.update_tasks(scheduler, &self.commands);
            }
            let status = self.protocol.get_status();
            self.status.send_if_modified(|current| std::mem::replace(current, status) != status);
        }
    }

    fn handle_command(&mut self, command: StageCommand, now: Instant) {
        match command {
            StageCommand::AcceptLink(connection, member_index) if connection.is_replacement() => {
                let replacements = match member_index {
                    Some(index) => self.member_links.replacements.get(&index),
                    None => self.inbound.as_ref().map(|link| &link.replacements),
                };
                _ = replacements.map(|replacements| replacements.try_send(connection).is_ok());
            }
            StageCommand::AcceptLink(connection, Some(member_index)) => {
                self.start_member_link(connection, member_index);
                self.protocol.handle_member_link(member_index, Ok(()), now);
            }
            StageCommand::AcceptLink(connection, None) => {
                self.inbound = Some(self.start_inbound_link(connection));
                self.protocol
                    .handle_break(format!("the link into stage {} was reopened", self.address.stage_index), now);
            }
            StageCommand::AcceptFrame(frame, acknowledgement) => {
                if self.protocol.handle_datagram_frame(*frame, now) {
                    acknowledgement.send_datagram();
                }
            }
            StageCommand::AcceptMemberWork(frame) => self.protocol.handle_frame(*frame, now),
            StageCommand::ReportViolation(fence, reason) => self.protocol.handle_violation(fence, reason, now),
            StageCommand::SetPhase(phase) => self.protocol.handle_phase(phase),
            StageCommand::SetPlanEpoch(epoch) => self.protocol.handle_plan_epoch(epoch),
            StageCommand::SetContextLimit(context_tokens) => self.protocol.handle_context_limit(context_tokens),
            StageCommand::EstimateRequest { scopes, prompt, conversation_key, reply } => {
                if let Some(estimate) = self.protocol.build_estimate(scopes, &prompt, conversation_key, now) {
                    _ = reply.send((estimate, self.page_format.derive_request_root(scopes)));
                }
            }
            StageCommand::Submit(request, client) => {
                self.clients.insert(request.id, client);
                self.protocol.handle_request(*request, now);
            }
            StageCommand::Disconnect { id, is_released } => {
                self.clients.remove(&id);
                self.protocol.handle_disconnection(id, is_released, now);
            }
            StageCommand::AcceptLeaseReply(query, numbers) => self.protocol.handle_lease_reply(query, &numbers),
            StageCommand::AcceptTile(id, result) => {
                if let Some((encoder, scheduler)) = self.tile_encoder.as_mut().zip(self.protocol.get_scheduler_mut()) {
                    encoder.remove_task(id);
                    scheduler.handle_encoded_tile(id, result, now);
                }
            }
            StageCommand::StorePrefix { scopes, cache_generation, tokens } => self
                .protocol
                .get_scheduler_mut()
                .into_iter()
                .for_each(|scheduler| scheduler.store_prefix(scopes, cache_generation, &tokens)),
            StageCommand::SetStageSpeeds(speeds) => {
                _ = self.protocol.get_scheduler_mut().map(|scheduler| scheduler.set_stage_speeds(&speeds))
            }
            StageCommand::SetDrafterLink(link) => {
                self.drafter = link;
                if let Some(scheduler) = self.protocol.get_scheduler_mut() {
                    scheduler.handle_drafter_link(self.drafter.is_some(), now);
                }
            }
            StageCommand::AcceptDrafts(id, run) => {
                if let Some(scheduler) = self.protocol.get_scheduler_mut() {
                    scheduler.handle_model_drafts(id, run, now);
                }
            }
            StageCommand::ClearCache => self.protocol.clear_cache(),
            StageCommand::SuspendAdmission => self.protocol.handle_suspension(now),
        }
    }

    fn perform_action(&mut self, action: Action) {
        match action {
            Action::SendFrame(frame) => self.outbound.send_frame(frame),
            Action::SendToMember(stage_index, message) => self.members.send_message(stage_index, message),
            Action::Execute(mut command) => {
                match &mut command {
                    ExecutorCommand::Reset(_) => self.pages.cancel_reads(),
                    ExecutorCommand::Submit(submission) => {
                        if self.address.stage_index == 0 {
                            self.host.statistics.record_issued_work(&submission.work);
                            self.issued_chunks.charge_work(&mut submission.work);
                        }
                        self.pages.prepare_pages(self.protocol.get_fence(), &submission.work.allocations);
                        self.pages.prepare_snapshots(&submission.work.state);
                    }
                    _ => {}
                }
                self.host.compute.send_command(Command::Execute(self.executor_id, command));
            }
            Action::Output(output) => self.deliver_output(output),
            Action::QueryRouter(query) => {
                let (host, chain, commands) = (self.host.clone(), self.address.chain, self.commands.clone());
                tokio::spawn(async move {
                    if let Ok(numbers) = host.query_router(query.router, chain).await {
                        _ = commands.send(StageCommand::AcceptLeaseReply(query, numbers));
                    }
                });
            }
            Action::StoreLeases(leases) => self.host.lease_file.set_leases(self.address.chain, leases),
        }
    }

    fn deliver_output(&mut self, output: Output) {
        match output {
            Output::Event(id, event) => _ = self.clients.get(&id).map(|client| client.send(event)),
            Output::FindPages { slot, parent, tokens, page_chains } => {
                self.pages.start_lookup(slot, parent, tokens, page_chains)
            }
            Output::FindCheckpoint { slot, parent, tokens, page_chains } => {
                self.pages.start_checkpoint_lookup(slot, parent, tokens, page_chains)
            }
            Output::StoreCheckpoint { key, cache_generation } => self.pages.store_checkpoint(key, cache_generation),
            Output::Pages(PageMessage::Store(request)) => self.pages.writer.store_pages(&request),
            Output::Pages(PageMessage::Restore(request)) => self.pages.start_restore(request),
            Output::Pages(PageMessage::Restored(result)) => self.pages.finish_restore(result),
            Output::Pages(PageMessage::CancelRestore(slot)) => self.pages.cancel_restore(slot),
            Output::Drafter(id, command) => _ = self.drafter.as_ref().map(|link| link.send((id, command))),
            Output::FindSnapshots { slot, keys, page_chains } => {
                self.pages.start_snapshot_lookup(slot, keys, page_chains)
            }
            Output::Pages(PageMessage::StoreSnapshot(request)) => self.pages.store_snapshot(request),
            Output::Pages(PageMessage::RestoreSnapshot(request)) => self.pages.start_snapshot_restore(request),
            Output::DecodeStep(step) => {
                self.host.statistics.record_round_trip(self.address, &step, &mut self.round_trip_end);
                self.host.statistics.record_decode(step);
            }
            Output::TokenOutcome(outcome) => self.host.statistics.record_token(self.address, outcome),
            Output::CacheHits(hits) => self.host.page_service.record_hits(hits),
            Output::Work(..) | Output::Verdict(_) | Output::Flush { .. } => {
                unreachable!("the protocol turns these into commands")
            }
        }
    }

    fn start_inbound_link(&self, connection: Connection) -> InboundLink {
        let (sender, frames) = mpsc::unbounded_channel();
        let (replacements, replacement_receiver) = mpsc::channel(1);
        let (compute, max_bytes, stage_index) =
            (self.host.compute.clone(), self.max_activation_bytes, self.address.stage_index);
        let task = tokio::spawn(async move {
            let forward_frame = |frame| _ = sender.send(frame);
            let Err(error) =
                run_inbound_link(connection, replacement_receiver, &compute, max_bytes, forward_frame).await;
            forward_frame(Frame::Broken { reason: format!("the link into stage {stage_index} failed: {error}") });
        });
        InboundLink { frames, replacements, _task: AbortOnDropHandle::new(task) }
    }

    fn start_member_link(&mut self, connection: Connection, stage_index: usize) {
        /// A packed integer sum takes at most twice the bytes of an activation.
        const MAX_PAYLOAD_FACTOR: usize = 2;
        let (replacements, replacement_receiver) = mpsc::channel(1);
        let (compute, executor_id, commands) = (self.host.compute.clone(), self.executor_id, self.commands.clone());
        let max_bytes = MAX_MESSAGE_BYTES + MAX_PAYLOAD_FACTOR * self.max_activation_bytes;
        self.member_links.replacements.insert(stage_index, replacements);
        let read_messages = async move {
            let forward_message = |mut message: MemberMessage| match message.take_work_frame() {
                Some(frame) => _ = commands.send(StageCommand::AcceptMemberWork(Box::new(frame))),
                None => compute.send_command(Command::Execute(
                    executor_id,
                    ExecutorCommand::Receive { stage_index, message, received_at: Instant::now() },
                )),
            };
            let Err(error) =
                run_inbound_link(connection, replacement_receiver, &compute, max_bytes, forward_message).await;
            error
        };
        let task = self.member_readers.replace_task(stage_index);
        self.member_links.tasks.spawn(stage_index, task.run_future(read_messages));
    }
}

/// Connects a stage's executor, which runs on the compute thread, to the real clock, link and disk.
pub struct ExecutorDriver {
    pub outbound: FrameSender,
    pub members: MemberSender,
    pub member_readers: MemberReaders,
    pub page_writer: PageWriter,
    pub retained_rows: RetainedRows,
    pub commands: mpsc::UnboundedSender<StageCommand>,
    pub statistics: Arc<Statistics>,
    pub address: StageAddress,
}

impl ExecutorContext for ExecutorDriver {
    fn get_time(&self) -> Instant {
        Instant::now()
    }

    fn send_frame(&self, frame: Frame) {
        self.outbound.send_frame(frame);
    }

    fn send_to_member(&self, stage_index: usize, message: MemberMessage) {
        self.members.send_message(stage_index, message);
    }

    fn poll_members(&self) {
        self.member_readers.poll_tasks();
    }

    fn store_work(&self, model: &mut StageModel, fence: Fence, work: &Work) {
        self.page_writer.store_work(model, fence, work);
    }

    fn retain_rows(&self, work: &Work, activations: &[f32]) {
        self.retained_rows.insert_rows(work.next_layer, &work.row_keys, activations);
    }

    fn report_violation(&self, fence: Fence, reason: String) {
        _ = self.commands.send(StageCommand::ReportViolation(fence, reason));
    }

    fn record_lone_exchange(&self, duration: std::time::Duration) {
        self.statistics.record_lone_exchange(duration);
    }

    fn record_stage_timing(&self, earlier: Timing, later: Timing) {
        self.statistics.record_stage_timing(self.address, earlier, later);
    }

    fn record_speculative_times(&self, times: SpeculativeTimes) {
        self.statistics.record_speculative_times(times);
    }

    fn record_busy_time(&self, duration: std::time::Duration) {
        self.statistics.record_busy_time(duration);
    }
}
