//! The product's `Scheduler`, and the ring of stages and links that its work travels around.

use crate::drafter::{SimulatedDrafter, sample_token};
use crate::drift::SpeedDrift;
use crate::exchange::Payload;
use crate::layout::{Layout, StageHost};
use crate::stage::{BusyTimes, Frame, SimulatedStage, draw_noise_factor};
use anyhow::{Context, Result};
use layerpool_pipeline::scheduling::{
    BufferDemand, BufferLimits, BulkQueue, ChunkBuffer, Completion, Output, RequestId, Scheduler, SchedulerConfig, Work,
};
use layerpool_types::{
    EXCHANGE_OVERHEAD_SECONDS, GenerationEvent, GenerationRequest, LinkEstimate, SampledToken, TrafficTotals,
    list_group_speeds,
};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

pub const VOCABULARY_SIZE: u32 = 1 << 16;

/// The receiver index of the scheduler.
const SCHEDULER_INDEX: usize = usize::MAX;

/// Frames of one sender that arrive in order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Lane {
    Slot(u32),
    /// With the receiver's index, and whether they are bulk.
    Member(usize, bool),
}

pub struct Ring<'a> {
    layout: &'a Layout,
    scheduler: Scheduler,
    /// Those of the chain, and then the drafter's machine if it is a spare.
    stages: Vec<SimulatedStage<'a>>,
    /// One for each stage of the chain, or none.
    drifts: Vec<SpeedDrift>,
    /// When each stage must be advanced next.
    wake_times: Vec<Option<Instant>>,
    /// When each stage has sent the decode rows, and the bulk frames, that it was given.
    sent_times: Vec<[Instant; 2]>,
    /// The chunks that each stage holds, the rows that it had released at its latest report, and the frames for its link.
    buffers: Vec<(ChunkBuffer, u64, BulkQueue<Frame>)>,
    /// The stages that may have released rows since their latest report.
    advanced_indexes: Vec<usize>,
    /// The most prompt rows that a stage has held.
    pub peak_buffered_rows: u64,
    /// By arrival time and serial number, with the index of the receiver.
    frames: BTreeMap<(Instant, u64), (usize, Frame)>,
    frame_count: u64,
    /// By sender, the latest.
    arrival_times: BTreeMap<(usize, Lane), Instant>,
    start_time: Instant,
    now: Instant,
    random: SmallRng,
    /// By slot, its request's seed and the position of its latest sample.
    samplers: BTreeMap<u32, (u64, usize)>,
    pub traffic: TrafficTotals,
    pub step_times: StepTimes,
}

/// Sums over the decode steps that were not speculative, in seconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct StepTimes {
    pub step_count: u32,
    pub round_trip: f64,
    pub compute: f64,
    pub queue: f64,
}

impl<'a> Ring<'a> {
    pub fn new(layout: &'a Layout, seed: u64) -> Self {
        let Layout { profile, workspace_rows, chain, hosts, .. } = layout;
        // Only the origin of the virtual clock.
        let now = Instant::now();
        let mut random = SmallRng::seed_from_u64(seed);
        let config = SchedulerConfig::new(chain, profile, VOCABULARY_SIZE);
        let mut scheduler =
            Scheduler::new(SchedulerConfig { is_speculation_enabled: layout.draft.is_some(), ..config });
        let get_speed = |stage: &_| Some(hosts[chain.stages.iter().position(|other| other == stage)?].machine.speed);
        scheduler.set_stage_speeds(&list_group_speeds(&chain.stages, get_speed).expect("each stage has a host"));
        let limits = BufferLimits::from_profile(profile, chain);
        scheduler.handle_linked(0, now);
        scheduler.handle_drafter_link(layout.draft.is_some(), now);
        let create_stage = |(index, host): (usize, &StageHost)| {
            let random = SmallRng::from_rng(&mut random);
            SimulatedStage::new((profile, workspace_rows), (chain, index), host.machine, random, now)
        };
        let spare_host =
            layout.draft.iter().filter(|draft| draft.stage_index == hosts.len()).map(|draft| (0, &draft.host));
        let mut stages = Vec::from_iter(hosts.iter().enumerate().chain(spare_host).map(create_stage));
        if let Some(draft) = &layout.draft {
            stages[draft.stage_index].drafter = Some(SimulatedDrafter::new(draft));
        }
        let create_drift = |(host, index): (&StageHost, u64)| {
            Some(SpeedDrift::new(host.machine, layout.slow_fraction?, seed << 16 | index))
        };
        Self {
            layout,
            drifts: hosts.iter().zip(0..).filter_map(create_drift).collect(),
            scheduler,
            wake_times: vec![None; stages.len()],
            stages,
            sent_times: vec![[now; 2]; hosts.len()],
            buffers: hosts.iter().map(|_| (ChunkBuffer::default(), 0, BulkQueue::new(limits))).collect(),
            advanced_indexes: Vec::new(),
            peak_buffered_rows: 0,
            frames: BTreeMap::new(),
            frame_count: 0,
            arrival_times: BTreeMap::new(),
            start_time: now,
            now,
            random,
            samplers: BTreeMap::new(),
            traffic: TrafficTotals::default(),
            step_times: StepTimes::default(),
        }
    }

    pub fn get_elapsed_seconds(&self) -> f64 {
        (self.now - self.start_time).as_secs_f64()
    }

    /// Of each stage, since the previous call.
    pub fn take_busy_times(&mut self) -> Vec<BusyTimes> {
        self.stages.iter_mut().map(SimulatedStage::take_busy_times).collect()
    }

    pub fn submit_request(&mut self, id: RequestId, request: GenerationRequest) {
        self.scheduler.handle_request(id, request, Default::default(), self.now);
    }

    pub fn cancel_request(&mut self, id: RequestId) {
        self.scheduler.handle_client_cancellation(id, self.now);
    }

    /// Advances the clock to the next event of any request.
    pub fn run_until_event(&mut self) -> Result<(RequestId, GenerationEvent)> {
        self.run_until(None)?.context("the chain is idle although a request is unfinished")
    }

    /// As `run_until_event`, but returns `None` at `end_seconds`, or without those once the chain is idle.
    pub fn run_until(&mut self, end_seconds: Option<f64>) -> Result<Option<(RequestId, GenerationEvent)>> {
        let end_time = end_seconds.map(|seconds| self.start_time + Duration::from_secs_f64(seconds));
        loop {
            match self.scheduler.poll_output() {
                Some(Output::Event(id, event)) => return Ok(Some((id, event))),
                Some(Output::Work(mut work, _)) => {
                    work.add_to_traffic(&mut self.traffic);
                    self.charge_work(0, &mut work);
                    self.schedule_frame(self.now, 0, Frame::Work(Box::new(work)));
                }
                Some(Output::Verdict(verdict)) => {
                    for index in 0..self.stages.len() {
                        self.schedule_frame(self.now + self.sum_delays(index), index, Frame::Verdict(verdict));
                    }
                }
                Some(Output::Flush { slot }) => self.schedule_frame(self.now, 0, Frame::Flush(slot)),
                Some(Output::Drafter(id, command)) => {
                    let draft = self.layout.draft.as_ref().expect("the scheduler has a drafter");
                    self.schedule_frame(
                        self.now + draft.host.get_delay(),
                        draft.stage_index,
                        Frame::DraftCommand(id, command),
                    );
                }
                Some(Output::TokenOutcome(outcome)) => outcome.add_to_traffic(&mut self.traffic),
                Some(Output::DecodeStep(step)) if !step.is_speculative => {
                    self.step_times.step_count += 1;
                    self.step_times.round_trip += 1e-9 * step.round_trip_nanoseconds as f64;
                    self.step_times.compute += 1e-9 * step.timing.compute_nanoseconds as f64;
                    self.step_times.queue += 1e-9 * step.timing.queue_nanoseconds as f64;
                }
                // Only pages in memory are reused.
                Some(Output::FindSnapshots { slot, .. }) => self.scheduler.handle_found_snapshots(slot, &[], self.now),
                Some(Output::FindPages { slot, .. }) => self.scheduler.handle_found_pages(slot, 0, self.now),
                Some(_) => {}
                None if self.report_release() || self.advance_clock(end_time)? => {}
                None => return Ok(None),
            }
        }
    }

    fn charge_work(&mut self, index: usize, work: &mut Work) {
        self.buffers[index].0.charge_work(work);
        self.peak_buffered_rows = self.peak_buffered_rows.max(self.buffers[index].0.get_totals().count_held_rows());
    }

    /// Tells the sender to one stage that it has released rows. Returns whether a stage had.
    fn report_release(&mut self) -> bool {
        let Some(index) = self.advanced_indexes.pop().filter(|&index| index < self.buffers.len()) else { return false };
        let (buffer, released_rows, _) = &mut self.buffers[index];
        let totals = buffer.get_totals();
        if std::mem::replace(released_rows, totals.released_rows) != totals.released_rows {
            match index.checked_sub(1) {
                Some(sender_index) => self.send_bulk_frames(sender_index, 1.0),
                None => self.scheduler.handle_buffered_rows(totals.count_held_rows() as u32, self.now),
            }
        }
        true
    }

    /// Returns `false` at `end_time`, or if nothing is due.
    fn advance_clock(&mut self, end_time: Option<Instant>) -> Result<bool> {
        let wake = self.wake_times.iter().zip(0..).filter_map(|(time, index)| Some(((*time)?, index))).min();
        let frame_time = self.frames.first_key_value().map(|((time, _), _)| *time);
        let next_time = frame_time.into_iter().chain(wake.map(|(time, _)| time)).min();
        let deadline = self.scheduler.poll_timeout();
        let Some(time) = [next_time, deadline, end_time].into_iter().flatten().min() else { return Ok(false) };
        self.now = self.now.max(time);
        if Some(time) == end_time {
            return Ok(false);
        } else if Some(time) != next_time {
            self.scheduler.handle_timeout(self.now);
        } else if let Some((_, index)) = wake.filter(|(wake_time, _)| *wake_time == time) {
            self.advance_stage(index);
        } else if let Some((_, (index, frame))) = self.frames.pop_first() {
            self.deliver_frame(index, frame)?;
        }
        Ok(true)
    }

    fn deliver_frame(&mut self, index: usize, frame: Frame) -> Result<()> {
        if let Frame::Work(work) = &frame
            && index != SCHEDULER_INDEX
        {
            self.distribute_work(index, work);
        }
        match (self.stages.get_mut(index), frame) {
            (Some(stage), frame) => {
                stage.receive_frame(frame, self.now);
                self.advance_stage(index);
            }
            (None, Frame::Work(work)) => self.complete_work(&work)?,
            (None, Frame::Flush(slot)) => self.scheduler.handle_flushed_slot(slot, self.now),
            (None, Frame::Drafts(id, run)) => self.scheduler.handle_model_drafts(id, run, self.now),
            (None, Frame::Verdict(_) | Frame::DraftCommand(..) | Frame::Payload(_)) => {
                unreachable!("only stages get these")
            }
        }
        Ok(())
    }

    /// The counterpart of the product's `StageProtocol::distribute_work`. Stages have no resequencer here, so a decode
    /// work that follows another work of its branch takes the path of chunks.
    fn distribute_work(&mut self, index: usize, work: &Work) {
        let Layout { chain, member_links, .. } = self.layout;
        let share = chain.stages[index].share;
        if !work.is_decode() || work.id.sequence > 0 {
            self.stages[index].finished_works.extend((!share.is_last()).then(|| work.clone()));
        } else if share.is_first() {
            for receiver_index in chain.list_peer_members(index) {
                let (link, delay_factor) =
                    (member_links[&(index, receiver_index)], draw_noise_factor(&mut self.random));
                let arrival_time = self.transmit_rows((index, link), work.row_count.into(), false, delay_factor);
                let arrival_time = self.order_arrival((index, Lane::Slot(work.slot)), arrival_time);
                self.schedule_frame(arrival_time, receiver_index, Frame::Work(Box::new(work.clone())));
            }
        }
    }

    fn advance_stage(&mut self, index: usize) {
        let seconds = self.get_elapsed_seconds();
        if let Some(drift) = self.drifts.get_mut(index) {
            self.stages[index].machine = drift.advance_to(seconds);
        }
        let bytes_per_second: f64 = self.stages.iter().map(|stage| stage.bytes_per_second).sum();
        let other_bytes_per_second = bytes_per_second - self.stages[index].bytes_per_second;
        self.wake_times[index] = self.stages[index].advance_to(self.now, other_bytes_per_second);
        for (id, run) in std::mem::take(&mut self.stages[index].finished_drafts) {
            let delay = self.layout.draft.as_ref().map_or(Duration::ZERO, |draft| draft.host.get_delay());
            self.schedule_frame(self.now + delay, SCHEDULER_INDEX, Frame::Drafts(id, run));
        }
        // The rows of one batch stay together, which is what makes batching costly.
        let delay_factor = draw_noise_factor(&mut self.random);
        for work in std::mem::take(&mut self.stages[index].finished_works) {
            // The next stage would hold a decode step until the earlier chunks of its slot have arrived.
            let demand = if work.is_decode() {
                BufferDemand { slot: work.slot, ..Default::default() }
            } else {
                BufferDemand::from_work(&work)
            };
            let is_bulk =
                !self.is_last_stage(index) && (!work.is_decode() || self.buffers[index].2.has_slot(work.slot));
            match is_bulk {
                true => self.buffers[index].2.push_frame(demand, Frame::Work(Box::new(work))),
                false => self.send_frame(index, Frame::Work(Box::new(work)), delay_factor),
            }
        }
        while let Some(payload) = self.stages[index].member.as_mut().and_then(|member| member.poll_payload()) {
            let Payload { receiver_index, is_bulk, .. } = payload;
            let (link, row_count) =
                (self.layout.member_links[&(index, receiver_index)], payload.count_activation_rows());
            let arrival_time = self.transmit_rows((index, link), row_count, is_bulk, delay_factor);
            let arrival_time = arrival_time + Duration::from_secs_f64(EXCHANGE_OVERHEAD_SECONDS);
            let arrival_time = self.order_arrival((index, Lane::Member(receiver_index, is_bulk)), arrival_time);
            self.schedule_frame(arrival_time, receiver_index, Frame::Payload(payload));
        }
        for slot in std::mem::take(&mut self.stages[index].flushed_slots) {
            self.buffers[index].2.push_frame(BufferDemand { slot, ..Default::default() }, Frame::Flush(slot));
        }
        if index < self.buffers.len() {
            self.send_bulk_frames(index, delay_factor);
        }
    }

    fn is_last_stage(&self, index: usize) -> bool {
        index + 1 == self.layout.hosts.len()
    }

    fn send_bulk_frames(&mut self, index: usize, delay_factor: f64) {
        let released_rows = self.buffers.get(index + 1).map_or(0, |(_, released_rows, _)| *released_rows);
        while let Some(frame) = self.buffers[index].2.pop_frame(released_rows) {
            self.send_frame(index, frame, delay_factor);
        }
        self.advanced_indexes.push(index);
    }

    fn send_frame(&mut self, index: usize, mut frame: Frame, delay_factor: f64) {
        let next_index = if self.is_last_stage(index) { SCHEDULER_INDEX } else { index + 1 };
        let (slot, arrival_time) = match &mut frame {
            Frame::Work(work) => {
                work.buffer_permit = Default::default();
                if next_index != SCHEDULER_INDEX {
                    self.charge_work(next_index, work);
                }
                (work.slot, self.transmit_work(index, work, delay_factor))
            }
            Frame::Flush(slot) => (*slot, self.now + self.layout.hosts[index].get_delay()),
            _ => unreachable!("no other frame passes every stage"),
        };
        let arrival_time = self.order_arrival((index, Lane::Slot(slot)), arrival_time);
        self.schedule_frame(arrival_time, next_index, frame);
    }

    fn order_arrival(&mut self, key: (usize, Lane), arrival_time: Instant) -> Instant {
        let latest_time = self.arrival_times.entry(key).or_insert(arrival_time);
        *latest_time = arrival_time.max(*latest_time);
        *latest_time
    }

    /// Of the first `link_count` links.
    fn sum_delays(&self, link_count: usize) -> Duration {
        self.layout.hosts[..link_count].iter().map(StageHost::get_delay).sum()
    }

    /// Returns the arrival time.
    fn transmit_work(&mut self, sender_index: usize, work: &Work, delay_factor: f64) -> Instant {
        let Some(link) = self.layout.hosts[sender_index].link else { return self.now };
        let row_count = if self.is_last_stage(sender_index) { 0 } else { work.row_count };
        self.transmit_rows((sender_index, link), row_count.into(), !work.is_decode(), delay_factor)
    }

    /// Returns the arrival time. A machine sends one frame of each kind at a time, and decode rows overtake bulk frames.
    fn transmit_rows(
        &mut self,
        (sender_index, link): (usize, LinkEstimate),
        row_count: f64,
        is_bulk: bool,
        delay_factor: f64,
    ) -> Instant {
        let bit_count = 8.0 * row_count * self.layout.profile.activation_bytes_per_token as f64;
        let sent_time = &mut self.sent_times[sender_index][usize::from(is_bulk)];
        *sent_time = self.now.max(*sent_time) + Duration::from_secs_f64(bit_count / link.bits_per_second as f64);
        let sent_time = *sent_time;
        sent_time
            + Duration::from_micros(link.round_trip_microseconds.into()).mul_f64(0.5 * delay_factor)
            + self.draw_tail_delay(link)
    }

    /// Exponentially distributed, with half of the round trip's spread as its mean.
    fn draw_tail_delay(&mut self, link: LinkEstimate) -> Duration {
        let fraction: f64 = if link.spread_microseconds == 0 { 0.0 } else { self.random.random() };
        Duration::from_micros(link.spread_microseconds.into()).mul_f64(0.5 * (1.0 - fraction).recip().ln())
    }

    fn schedule_frame(&mut self, arrival_time: Instant, receiver_index: usize, frame: Frame) {
        self.frame_count += 1;
        self.frames.insert((arrival_time, self.frame_count), (receiver_index, frame));
    }

    fn complete_work(&mut self, work: &Work) -> Result<()> {
        self.samplers.extend(work.session_setup.as_ref().map(|setup| (work.slot, (setup.sampling.seed, 0))));
        let (seed, position) = self.samplers.get_mut(&work.slot).expect("a session begins with its setup");
        let (mut tokens, draft_position) = (Vec::new(), work.get_certain_end_position() as usize);
        if work.count_sampled_rows() > work.draft_tokens.len() {
            *position = draft_position;
            tokens.push(sample_token(*seed, *position));
        }
        for (&token, draft_position) in work.draft_tokens.iter().zip(draft_position..) {
            if (draft_position, token) == (*position, sample_token(*seed, *position)) {
                *position += 1;
                tokens.push(sample_token(*seed, *position));
            }
        }
        let completion = Completion {
            slot: work.slot,
            id: work.id,
            end_position: work.get_end_position(),
            tokens: tokens.into_iter().map(|id| SampledToken { id, ..Default::default() }).collect(),
            drafts: None,
            timing: work.timing,
        };
        Ok(self.scheduler.handle_completion(completion, self.now)?)
    }
}
