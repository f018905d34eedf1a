//! Model files, synthetic models, the tokenizer and the chat template.
//!
//! Every format is presented in one way: a [`ModelHeader`] lists the tensors of each shard under their GGUF names,
//! and a [`ModelFile`] reads the shards' bytes. Nothing here knows the cluster.

mod config;
mod error;
mod header;
mod pending;

pub use config::*;
pub use error::*;
pub use header::*;
pub use pending::*;
