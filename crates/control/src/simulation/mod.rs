//! A seeded, deterministic simulation of whole clusters.
//!
//! It runs the shipped gossip core, control node and planner. The network, disks, clocks and workers are models.
//! `LAYERPOOL_SEEDS=FIRST..END` selects the seeds of the randomized tests.

mod checker;
mod faults;
mod machine;
mod scenarios;
pub mod seeds;
mod worker;
mod world;

pub use machine::build_workload;
