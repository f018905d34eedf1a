//! A seeded, deterministic simulation of whole clusters.
//!
//! It runs the shipped gossip core, control node, planner and worker. The network, disks, clocks and stages are models.
//! `scenarios` has the tests, and the other modules are their harness.
//! `LAYERPOOL_SEEDS=FIRST..END` selects the seeds of the randomized tests, and `LAYERPOOL_TRACE=1` prints each change
//! of a chain. From `FIRST_GROUP_SEED` on, any scenario runs with groups.

mod checker;
mod machine;
#[cfg(test)]
mod queries;
#[cfg(test)]
mod scenarios;
pub mod seeds;
mod selections;
mod stage_links;
#[cfg(test)]
mod steps;
mod streams;
#[cfg(test)]
mod transcript;
mod worker;
mod world;

pub use machine::{WIRED_LINK, build_workload};
pub use world::World;
