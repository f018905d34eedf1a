//! One direction of an emulated link: rate, shared airtime, delay, jitter and loss. Time is passed in.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The queue holds this much transmission time, besides the frames that are being delayed.
const QUEUE_DURATION: Duration = Duration::from_millis(20);
const MIN_QUEUE_BYTES: u64 = 64 * 1024;
/// A varying rate keeps each value for a log-uniformly distributed time in this range.
const RATE_HOLD_SECONDS: (f64, f64) = (1.0, 60.0);

#[derive(Clone, Copy, Debug)]
pub struct ChannelParameters {
    pub bits_per_second: u64,
    pub min_bits_per_second: Option<u64>,
    pub delay: Duration,
    pub jitter: Duration,
    /// The mean of an exponentially distributed further delay.
    pub spread: Duration,
    pub loss_per_million: u32,
}

/// The medium that all channels of one Wi-Fi cell share.
pub struct Airtime {
    pub bits_per_second: u64,
    pub idle_at: Instant,
}

pub struct Channel {
    parameters: ChannelParameters,
    random: ChaCha8Rng,
    /// Separate from `random`, so that the sequence of rates does not depend on the traffic.
    rate_random: ChaCha8Rng,
    current_bits_per_second: u64,
    rate_changes_at: Instant,
    idle_at: Instant,
    /// Frames with their delivery times. Only the head is delivered, so jitter never reorders.
    queue: VecDeque<(Instant, Vec<u8>)>,
    queued_bytes: u64,
}

impl Channel {
    pub fn new(parameters: ChannelParameters, seed: u64, now: Instant) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        Self {
            parameters,
            rate_random: ChaCha8Rng::from_rng(&mut random),
            random,
            current_bits_per_second: parameters.bits_per_second,
            rate_changes_at: now,
            idle_at: now,
            queue: VecDeque::new(),
            queued_bytes: 0,
        }
    }

    pub fn set_parameters(&mut self, parameters: ChannelParameters, now: Instant) {
        self.parameters = parameters;
        self.rate_changes_at = now;
    }

    /// Queues `frame`, unless it is lost or the queue is full.
    pub fn enqueue_frame(&mut self, frame: &[u8], airtime: Option<&mut Airtime>, now: Instant) {
        self.update_rate(now);
        let ChannelParameters { delay, jitter, spread, loss_per_million, .. } = self.parameters;
        let limit_bytes = (QUEUE_DURATION + delay + jitter).as_secs_f64() * self.current_bits_per_second as f64 / 8.0;
        if self.queued_bytes > MIN_QUEUE_BYTES.max(limit_bytes as u64)
            || self.random.random_ratio(loss_per_million, 1_000_000)
        {
            return;
        }
        let get_duration = |bits_per_second| Duration::from_nanos(frame.len() as u64 * 8_000_000_000 / bits_per_second);
        self.idle_at = self.idle_at.max(now) + get_duration(self.current_bits_per_second);
        if let Some(airtime) = airtime {
            airtime.idle_at = airtime.idle_at.max(now) + get_duration(airtime.bits_per_second);
            self.idle_at = self.idle_at.max(airtime.idle_at);
        }
        let fraction: f64 = self.random.random();
        let variable_delay = jitter.mul_f64(fraction) + spread.mul_f64((1.0 - fraction).recip().ln());
        self.queue.push_back((self.idle_at + delay + variable_delay, frame.to_vec()));
        self.queued_bytes += frame.len() as u64;
    }

    pub fn get_next_delivery_time(&self) -> Option<Instant> {
        self.queue.front().map(|(time, _)| *time)
    }

    pub fn pop_due_frame(&mut self, now: Instant) -> Option<Vec<u8>> {
        let (_, frame) = self.queue.pop_front_if(|(time, _)| *time <= now)?;
        self.queued_bytes -= frame.len() as u64;
        Some(frame)
    }

    fn update_rate(&mut self, now: Instant) {
        let max_rate = self.parameters.bits_per_second;
        let Some(min_rate) = self.parameters.min_bits_per_second.filter(|&min_rate| min_rate < max_rate) else {
            self.current_bits_per_second = max_rate;
            return;
        };
        let mut sample_log_uniform = |(low, high): (f64, f64)| low * (high / low).powf(self.rate_random.random());
        while self.rate_changes_at <= now {
            self.current_bits_per_second = sample_log_uniform((min_rate as f64, max_rate as f64)) as u64;
            self.rate_changes_at += Duration::from_secs_f64(sample_log_uniform(RATE_HOLD_SECONDS));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FRAME: [u8; 1250] = [0; 1250];
    const TEN_MEGABIT: ChannelParameters = ChannelParameters {
        bits_per_second: 10_000_000,
        min_bits_per_second: None,
        delay: Duration::from_millis(5),
        jitter: Duration::ZERO,
        spread: Duration::ZERO,
        loss_per_million: 0,
    };

    #[test]
    fn stations_of_one_cell_wait_for_each_other() {
        let start = Instant::now();
        let mut airtime = Airtime { bits_per_second: 10_000_000, idle_at: start };
        let delivery_times = [0, 1].map(|seed| {
            let mut channel = Channel::new(TEN_MEGABIT, seed, start);
            channel.enqueue_frame(&FRAME, Some(&mut airtime), start);
            channel.get_next_delivery_time().unwrap() - start
        });
        assert_eq!(delivery_times, [Duration::from_millis(6), Duration::from_millis(7)]);
    }

    #[test]
    fn loses_the_configured_share_of_frames() {
        let start = Instant::now();
        let mut channel = Channel::new(ChannelParameters { loss_per_million: 20_000, ..TEN_MEGABIT }, 0, start);
        let is_lost = |second: &u64| {
            channel.enqueue_frame(&FRAME, None, start + Duration::from_secs(*second));
            channel.pop_due_frame(start + Duration::from_secs(second + 1)).is_none()
        };
        assert!((150..250).contains(&(0..10_000).filter(is_lost).count()));
    }
}
