//! Identifiers and plain data that several crates exchange. Nothing here performs I/O.

mod byte_selection;
mod chunk_cost;
mod counters;
mod draft;
mod facts;
mod generation;
mod id;
mod image;
mod key;
mod manifest;
mod model_name;
mod plan;
mod profile;
mod report;
mod share;
mod size;
mod state;
mod traffic;

pub use byte_selection::*;
pub use chunk_cost::*;
pub use counters::*;
pub use draft::*;
pub use facts::*;
pub use generation::*;
pub use id::*;
pub use image::*;
pub use key::*;
pub use manifest::*;
pub use model_name::*;
pub use plan::*;
pub use profile::*;
pub use report::*;
pub use share::*;
pub use size::*;
pub use state::*;
pub use traffic::*;
