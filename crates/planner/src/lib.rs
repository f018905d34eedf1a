//! Memory accounting, the cost model, placement search and the replan policy. Nothing here performs I/O or reads a
//! clock.
//!
//! [`Planner::decide_changes`] is the entry point. `policy` and `improvement` decide when to search; `replicas`,
//! `repair` and `standby` choose the hosts of a chain; `search` orders them; `cuts` picks the subset, the `groups` and
//! the layer ranges; `cost` predicts the speed; `objective` compares the results. `docs/placement.md` describes the behavior.

mod added_models;
mod advice;
mod backup;
mod capacity;
mod context;
mod cost;
mod cuts;
mod decision;
mod demand;
mod disk;
mod drafters;
mod dry_run;
mod exchange;
#[cfg(test)]
mod exhaustive;
mod explain;
mod first_token;
mod forced;
mod groups;
mod improvement;
mod inputs;
mod links;
mod memory;
mod objective;
mod paging;
mod pass_time;
mod penalty;
mod policy;
mod prediction;
mod reclamation;
mod repair;
mod replicas;
mod restoration;
mod search;
mod search_trigger;
mod shortfall;
mod slowdown;
mod spare_use;
mod speeds;
mod standby;
mod takeover;
mod traffic;
mod validation;

pub use added_models::{AddedInputs, FreeCapacity, decide_added_change, place_added_model};
pub use advice::{Action, Advice, find_best_change};
pub use backup::{Backups, assign_backups};
pub use context::{list_hops, list_ring_hops};
pub use cost::predict_tokens_per_second;
pub use decision::*;
pub use demand::SlotDemand;
pub use disk::sum_shard_disk_bytes;
pub use drafters::*;
pub use dry_run::*;
pub use explain::explain_nodes;
pub use first_token::predict_first_token_seconds;
pub use inputs::*;
pub use memory::*;
pub use objective::compute_wait_seconds;
pub use paging::{PagingPolicy, assess_paging};
pub use pass_time::estimate_layer_seconds;
pub use penalty::{IMPROVEMENT_PENALTY_LIMIT, PolicyState};
pub use policy::{Planner, estimate_transfer_seconds};
pub use repair::{FailureOutcome, assess_failure};
pub use slowdown::SlowdownSearch;
pub use standby::{MAX_EXTRA_TRANSFER_SECONDS, assess_wireless_loss, plan_standbys};
pub use traffic::Traffic;
pub use validation::{ChainError, MemoryCheck, check_chain};
