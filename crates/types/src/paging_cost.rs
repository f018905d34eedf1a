//! What a plan's experts on disk cost.

use crate::format_size;
use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PagingCost {
    pub on_disk_bytes: u64,
    /// By how much the budgets of the machines with experts on disk must grow to end that.
    pub missing_memory_bytes: u64,
    /// The predicted tokens per second, as a fraction of those with all experts in memory. `None` without measurements.
    pub speed_fraction: Option<f64>,
}

impl fmt::Display for PagingCost {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} of experts are read from disk", format_size(self.on_disk_bytes))?;
        if let Some(fraction) = self.speed_fraction {
            write!(formatter, ", which leaves a predicted {:.0}% of the speed", 100.0 * fraction)?;
        }
        write!(formatter, "; {} more memory would end that", format_size(self.missing_memory_bytes))
    }
}
