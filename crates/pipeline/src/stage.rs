//! One stage of a chain: `protocol` decides and performs no I/O, `driver` runs it, and `host` has a node's stages.

mod driver;
pub mod host;
mod lease_file;
pub mod leases;
pub mod protocol;
pub mod request_table;
pub mod retained_rows;
#[cfg(test)]
mod simulation;
mod stage_pages;
pub mod statistics;
mod tile_encoder;

pub use driver::StageCommand;
