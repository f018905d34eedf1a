//! Clusters in shaped network namespaces.
#![cfg(target_os = "linux")]

mod scale;
mod topologies;
