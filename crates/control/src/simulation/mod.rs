//! A seeded, deterministic simulation of whole clusters.
//!
//! It runs the shipped gossip core, control node and planner. The network, disks, clocks and workers are models.
//! `LAYERPOOL_SEEDS=FIRST..END` selects the seeds of the randomized tests.

#[cfg(test)]
mod change_faults;
mod checker;
#[cfg(test)]
mod commands;
#[cfg(test)]
mod disk_budgets;
#[cfg(test)]
mod faults;
#[cfg(test)]
mod forks;
#[cfg(test)]
mod interrupted_changes;
#[cfg(test)]
mod lasting_faults;
#[cfg(test)]
mod leader_changes;
mod machine;
#[cfg(test)]
mod overlapping_repairs;
#[cfg(test)]
mod removals;
#[cfg(test)]
mod running_answers;
#[cfg(test)]
mod scenarios;
pub mod seeds;
mod worker;
#[cfg(test)]
mod workload_changes;
mod world;

pub use machine::{WIRED_LINK, build_workload};
pub use world::World;
