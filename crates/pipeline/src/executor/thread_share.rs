//! How many threads decode rows get while a prompt runs in the background.
//!
//! Decode rows wait for memory, and a few threads saturate it. How many depends on the machine, the tensor types and
//! the context, so a stage compares neighbouring counts while it serves. See `journal/background-prefill.md`.

/// What the whole stage's time is worth to a prompt, relative to decode rows. A prompt runs on many stages at once.
const PROMPT_TIME_VALUE: f32 = 0.5;
/// A saturated stage has no idle time in which prompts could catch up.
const SATURATED_PROMPT_TIME_VALUE: f32 = 2.0;

/// One layer in this many runs with a neighbouring count.
const TRIAL_INTERVAL: u32 = 5;

/// A neighbour is adopted once it leads by this many trials.
const REQUIRED_LEAD: i32 = 6;

pub struct ThreadShare {
    total_count: usize,
    decode_count: usize,
    layer_count: u32,
    previous_cost: f32,
    /// Trials won minus trials lost, by the lower and by the higher neighbour.
    leads: [i32; 2],
}

impl ThreadShare {
    pub fn new(total_count: usize) -> Self {
        Self { total_count, decode_count: total_count, layer_count: 1, previous_cost: 0.0, leads: [0; 2] }
    }

    /// For the next layer.
    pub fn get_decode_thread_count(&self) -> usize {
        let step = (self.decode_count / 4).max(1);
        match self.get_trial_index() {
            None => self.decode_count,
            Some(0) => (self.decode_count - step).max(1),
            Some(_) => (self.decode_count + step).min(self.total_count),
        }
    }

    /// Records the time of a layer that ran with `get_decode_thread_count` threads.
    pub fn record_layer_time(&mut self, seconds: f32, is_saturated: bool) {
        let thread_count = self.get_decode_thread_count();
        let prompt_time_value = if is_saturated { SATURATED_PROMPT_TIME_VALUE } else { PROMPT_TIME_VALUE };
        let cost = seconds * (1.0 + prompt_time_value * thread_count as f32 / self.total_count as f32);
        if let Some(index) = self.get_trial_index().filter(|_| thread_count != self.decode_count) {
            let lead = &mut self.leads[index];
            *lead = (*lead + if cost < self.previous_cost { 1 } else { -1 }).max(-REQUIRED_LEAD);
            if *lead == REQUIRED_LEAD {
                (self.decode_count, self.leads) = (thread_count, [0; 2]);
            }
        }
        self.previous_cost = cost;
        self.layer_count = self.layer_count.wrapping_add(1);
    }

    fn get_trial_index(&self) -> Option<usize> {
        self.layer_count.is_multiple_of(TRIAL_INTERVAL).then_some((self.layer_count / TRIAL_INTERVAL % 2) as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};

    /// The median count over 3,000 noisy layers, of which `saturating_count` threads saturate the memory.
    fn run_layers(share: &mut ThreadShare, saturating_count: usize) -> usize {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let mut counts = Vec::new();
        for _ in 0..3000 {
            let thread_count = share.get_decode_thread_count();
            share.record_layer_time(random.random_range(0.95..1.05) / thread_count.min(saturating_count) as f32, false);
            counts.push(thread_count);
        }
        counts.sort_unstable();
        counts[counts.len() / 2]
    }

    #[test]
    fn decode_rows_get_the_threads_that_saturate_the_memory() {
        let mut share = ThreadShare::new(8);
        assert_eq!([3, 100, 5].map(|count| run_layers(&mut share, count)), [3, 8, 5]);
        assert!((12..=16).contains(&run_layers(&mut ThreadShare::new(64), 12)));
        assert_eq!(run_layers(&mut ThreadShare::new(1), 4), 1);
    }
}
