//! Model files, synthetic models, the tokenizer and the chat template.
//!
//! Every format is presented in one way: a [`ModelHeader`] lists the tensors of each shard under their GGUF names,
//! and a [`ModelFile`] reads the shards' bytes. Nothing here knows the cluster.

mod architecture;
mod assembly;
mod bytes;
mod cache_file;
mod chat;
mod config;
mod error;
mod expert_groups;
mod file_set;
mod former_defaults;
mod fused_tensors;
mod gguf;
mod grammar;
mod header;
mod hub;
mod manifest;
mod metadata;
mod model_file;
mod progress;
mod properties;
mod rope;
mod safetensors;
mod sampling;
mod source;
mod synthetic;
mod tensor_list;
#[cfg(test)]
mod tests;
mod text_list;
mod tokenizer;

pub use chat::{
    ChatError, ChatInput, ChatPrompt, ChatTemplate, OutputEvent, OutputParser, ResponseSchema, THINKING_VARIABLES,
    ToolChoice, has_inexact_number,
};
pub use config::*;
pub use error::{ModelError, Result};
pub use grammar::{
    GrammarCompiler, GrammarError, GrammarMatcher, count_grammar_budget_bytes, enable_grammar_workers,
    run_grammar_worker, set_grammar_budget,
};
pub use header::*;
pub use metadata::ModelMetadata;
pub use model_file::ModelFile;
pub use progress::{Activity, Progress, ProgressCallback};
pub use sampling::SamplingDefaults;
pub use source::*;
pub use synthetic::{LatentShape, Preset, PresetVariant, SyntheticSpec};
pub use tokenizer::{StreamDecoder, Tokenizer, Vocabulary};
