//! The benchmark: layerpool and llama.cpp on the same hosts, cores, model file and traffic.

mod backups;
mod hardware;
mod peer;
mod pooled_roofline;
mod report;
mod roofline;
mod scaled_fleet;
mod scenarios;
mod stage_times;

pub use backups::{FAST_LINK_BITS_PER_SECOND, wait_for_backups};
pub use hardware::HardwareLimits;
pub use peer::{PeerOptions, PeerServer};
pub use pooled_roofline::PooledRoofline;
pub use report::{Measure, Report};
pub use roofline::{Roofline, read_model_profile};
pub use scaled_fleet::{compute_budget, count_real_layers, scale_to_model};
pub use scenarios::{Scenario, ScenarioOptions, ScenarioResult, ScenarioTarget};
pub use stage_times::StageTimes;
