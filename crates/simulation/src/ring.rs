//! The product's `Scheduler`, and the ring of stages and links that its work travels around.

use crate::drafter::{SimulatedDrafter, sample_token};
use crate::layout::{Layout, StageHost};
use crate::stage::{BusyTimes, Frame, SimulatedStage, draw_noise_factor};
use anyhow::{Context, Result};
use layerpool_pipeline::scheduling::{Completion, Output, RequestId, Scheduler, SchedulerConfig, Work};
use layerpool_types::{GenerationEvent, GenerationRequest, SampledToken, TrafficTotals};
use rand::{SeedableRng, rngs::SmallRng};
use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

pub const VOCABULARY_SIZE: u32 = 1 << 16;

/// The receiver index of the scheduler.
const SCHEDULER_INDEX: usize = usize::MAX;

pub struct Ring<'a> {
    layout: &'a Layout,
    scheduler: Scheduler,
    /// Those of the chain, and then the drafter's machine if it is a spare.
    stages: Vec<SimulatedStage<'a>>,
    /// When each stage must be advanced next.
    wake_times: Vec<Option<Instant>>,
    /// When each link has sent the prompt chunks that it was given, and when the last of them arrives.
    bulk_times: Vec<(Instant, Instant)>,
    /// By arrival time and serial number, with the index of the receiver.
    frames: BTreeMap<(Instant, u64), (usize, Frame)>,
    frame_count: u64,
    /// By sender and slot, the latest.
    arrival_times: BTreeMap<(usize, u32), Instant>,
    start_time: Instant,
    now: Instant,
    random: SmallRng,
    /// By slot, its request's seed and the position of its latest sample.
    samplers: BTreeMap<u32, (u64, usize)>,
    pub traffic: TrafficTotals,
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
        let speeds = chain.stages.iter().zip(hosts).map(|(stage, host)| (stage.layer_count, host.machine.speed));
        scheduler.set_stage_speeds(&Vec::from_iter(speeds));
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
        Self {
            layout,
            scheduler,
            wake_times: vec![None; stages.len()],
            stages,
            bulk_times: vec![(now, now); hosts.len()],
            frames: BTreeMap::new(),
            frame_count: 0,
            arrival_times: BTreeMap::new(),
            start_time: now,
            now,
            random,
            samplers: BTreeMap::new(),
            traffic: TrafficTotals::default(),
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

    /// Advances the clock to the next event of any request.
    pub fn run_until_event(&mut self) -> Result<(RequestId, GenerationEvent)> {
        loop {
            match self.scheduler.poll_output() {
                Some(Output::Event(id, event)) => return Ok((id, event)),
                Some(Output::Work(work, _)) => {
                    work.add_to_traffic(&mut self.traffic);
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
                // Only pages in memory are reused.
                Some(Output::FindSnapshots { slot, .. }) => self.scheduler.handle_found_snapshots(slot, &[], self.now),
                Some(Output::FindPages { slot, .. }) => self.scheduler.handle_found_pages(slot, 0, self.now),
                Some(_) => {}
                None => self.advance_clock()?,
            }
        }
    }

    fn advance_clock(&mut self) -> Result<()> {
        let wake = self.wake_times.iter().zip(0..).filter_map(|(time, index)| Some(((*time)?, index))).min();
        let frame = self.frames.first_entry().filter(|entry| wake.is_none_or(|(time, _)| entry.key().0 < time));
        let next_time = frame.as_ref().map(|entry| entry.key().0).or(wake.map(|(time, _)| time));
        if let Some(deadline) =
            self.scheduler.poll_timeout().filter(|&deadline| next_time.is_none_or(|time| deadline < time))
        {
            self.now = self.now.max(deadline);
            self.scheduler.handle_timeout(self.now);
            return Ok(());
        }
        let index;
        if let Some(entry) = frame {
            let frame;
            ((self.now, _), (index, frame)) = entry.remove_entry();
            match (self.stages.get_mut(index), frame) {
                (Some(stage), frame) => stage.receive_frame(frame, self.now),
                (None, Frame::Work(work)) => return self.complete_work(&work),
                (None, Frame::Flush(slot)) => {
                    self.scheduler.handle_flushed_slot(slot, self.now);
                    return Ok(());
                }
                (None, Frame::Drafts(id, run)) => {
                    self.scheduler.handle_model_drafts(id, run, self.now);
                    return Ok(());
                }
                (None, Frame::Verdict(_) | Frame::DraftCommand(..)) => unreachable!("the scheduler only sends these"),
            }
        } else {
            (self.now, index) = wake.context("the chain is idle although a request is unfinished")?;
        }
        let bytes_per_second: f64 = self.stages.iter().map(|stage| stage.bytes_per_second).sum();
        let other_bytes_per_second = bytes_per_second - self.stages[index].bytes_per_second;
        self.wake_times[index] = self.stages[index].advance_to(self.now, other_bytes_per_second);
        let next_index = if index + 1 == self.layout.hosts.len() { SCHEDULER_INDEX } else { index + 1 };
        for (id, run) in std::mem::take(&mut self.stages[index].finished_drafts) {
            let delay = self.layout.draft.as_ref().map_or(Duration::ZERO, |draft| draft.host.get_delay());
            self.schedule_frame(self.now + delay, SCHEDULER_INDEX, Frame::Drafts(id, run));
        }
        // The rows of one batch stay together, which is what makes batching costly.
        let delay_factor = draw_noise_factor(&mut self.random);
        for work in std::mem::take(&mut self.stages[index].finished_works) {
            let arrival_time = self.transmit_work(index, &work, delay_factor);
            let arrival_time = self.order_arrival(index, work.slot, arrival_time);
            self.schedule_frame(arrival_time, next_index, Frame::Work(Box::new(work)));
        }
        for slot in std::mem::take(&mut self.stages[index].flushed_slots) {
            let arrival_time =
                self.order_arrival(index, slot, self.now + self.sum_delays(index + 1) - self.sum_delays(index));
            self.schedule_frame(arrival_time, next_index, Frame::Flush(slot));
        }
        Ok(())
    }

    /// Of the first `link_count` links.
    fn sum_delays(&self, link_count: usize) -> Duration {
        self.layout.hosts[..link_count].iter().map(StageHost::get_delay).sum()
    }

    /// A stage takes no frame of `slot` before the previous one.
    fn order_arrival(&mut self, sender_index: usize, slot: u32, arrival_time: Instant) -> Instant {
        let latest_time = self.arrival_times.entry((sender_index, slot)).or_insert(arrival_time);
        *latest_time = arrival_time.max(*latest_time);
        *latest_time
    }

    /// Returns the arrival time. Decode rows overtake prompt chunks, which stay in order.
    fn transmit_work(&mut self, sender_index: usize, work: &Work, delay_factor: f64) -> Instant {
        let Some(link) = self.layout.hosts[sender_index].link else { return self.now };
        let row_count = if sender_index + 1 == self.layout.hosts.len() { 0 } else { u64::from(work.row_count) };
        let bit_count = 8 * row_count * self.layout.profile.activation_bytes_per_token;
        let transmission_time = Duration::from_secs_f64(bit_count as f64 / link.bits_per_second as f64);
        let round_trip = Duration::from_micros(link.round_trip_microseconds.into());
        let delay = round_trip.mul_f64(0.5 * delay_factor);
        if work.is_decode() {
            return self.now + transmission_time + delay;
        }
        let (sent_time, arrival_time) = &mut self.bulk_times[sender_index];
        *sent_time = self.now.max(*sent_time) + transmission_time;
        *arrival_time = (*sent_time + delay).max(*arrival_time);
        *arrival_time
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
