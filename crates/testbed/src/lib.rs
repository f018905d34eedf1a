//! Shaped network namespaces, load, faults and benchmarks. It drives layerpool through the CLI and HTTP only.
//!
//! A [`Testbed`] turns a fleet into hosts. A [`Cluster`] runs one [`Node`] on each of them. [`load`] sends and records
//! chat requests, and a [`Reference`] checks the records. Dropping the testbed, or killing its process, ends every
//! process and removes every namespace, mount, cgroup and file that it created.
#![cfg(target_os = "linux")]

pub mod bench;
mod cgroup;
mod cluster;
mod command;
mod cores;
pub mod durability;
mod endpoint;
pub mod faults;
pub mod load;
mod network;
mod node;
pub mod placement;
mod reference;
mod sandbox;
pub mod scale;
pub mod status;
mod testbed;
mod wait;

pub use cluster::{Cluster, ClusterOptions, find_sibling_binary};
pub use command::run_to_completion;
pub use cores::{CoreList, divide_cores};
pub use endpoint::Endpoint;
pub use network::{Namespace, Network};
pub use node::{Node, ResourceUsage};
pub use reference::{Reference, check_recorded_answers, synthesize_model};
pub use sandbox::Process;
pub use testbed::{Isolation, Testbed, TestbedOptions, skip_unless, skip_unless_root};
pub use wait::wait_until;
