//! Shared virtual machines, whose speed changes every few minutes. See `journal/slow-stages.md`.

use crate::cost::MachineCosts;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::ops::Range;

/// The duration of one speed.
const PERIOD_SECONDS: Range<f64> = 120.0..360.0;

/// The read rate as a fraction of the planned one, beside other guests of the host.
const READ_FACTORS: Range<f64> = 0.7..0.95;

/// Of all rates of a slow machine.
const SLOW_FACTORS: Range<f64> = 0.25..0.45;

/// The speeds of one machine, which depend on the seed and the time alone.
pub struct SpeedDrift {
    planned: MachineCosts,
    slow_fraction: f64,
    current: MachineCosts,
    end_seconds: f64,
    random: SmallRng,
}

impl SpeedDrift {
    /// The machine is slow for `slow_fraction` of the time.
    pub fn new(planned: MachineCosts, slow_fraction: f64, seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let end_seconds = -random.random_range(0.0..PERIOD_SECONDS.end);
        Self { planned, slow_fraction, current: planned, end_seconds, random }
    }

    /// `seconds` must not decrease between calls.
    pub fn advance_to(&mut self, seconds: f64) -> MachineCosts {
        while self.end_seconds <= seconds {
            self.end_seconds += self.random.random_range(PERIOD_SECONDS);
            let [read_factor, slow_factor] = [READ_FACTORS, SLOW_FACTORS].map(|range| self.random.random_range(range));
            self.current = match self.random.random::<f64>() < self.slow_fraction {
                true => self.planned.scale_rates(slow_factor, slow_factor),
                false => self.planned.scale_rates(read_factor, 1.0),
            };
        }
        self.current
    }
}
