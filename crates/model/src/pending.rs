//! Signatures whose implementations follow.
#![allow(unused_variables)]

use crate::*;
use layerpool_kernels::TensorType;
use layerpool_types::{Manifest, ShardKey, ShardSource};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use std::path::{Path, PathBuf};

/// A GGUF file, a safetensors directory, `hf:OWNER/REPO[:QUANT]` or `synthetic:PRESET`. `Display` round-trips.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ModelSource {
    Path(PathBuf),
    Hub { repository: String, quantization: Option<String> },
    Synthetic(Preset),
}
impl std::str::FromStr for ModelSource {
    type Err = ModelError;
    fn from_str(text: &str) -> Result<Self> {
        todo!()
    }
}
impl std::fmt::Display for ModelSource {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Preset {
    Micro,
    Tiny,
    Dense,
    Moe,
    Studio,
}
impl std::str::FromStr for Preset {
    type Err = ModelError;
    fn from_str(text: &str) -> Result<Self> {
        todo!()
    }
}
impl Preset {
    pub fn get_spec(self) -> SyntheticSpec {
        todo!()
    }
}

/// Where downloads, synthetic files and manifests are kept.
#[derive(Clone, Debug)]
pub struct ModelCache {
    pub directory: PathBuf,
    /// A hub model above this size is not stored: its shards are read from the hub on demand.
    pub download_limit_bytes: u64,
}
impl ModelCache {
    /// No download limit. Reads `HF_ENDPOINT` and `HF_TOKEN`.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self { directory: directory.into(), download_limit_bytes: u64::MAX }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    Downloading,
    Synthesizing,
    Hashing,
}
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    pub activity: Activity,
    pub done_bytes: u64,
    pub total_bytes: u64,
}
/// Called from any thread. Pass `&|_| {}` to ignore progress.
pub type ProgressCallback<'a> = &'a (dyn Fn(Progress) + Sync);

/// Reads no weights. Blocks: do not call it on an async thread.
pub fn read_header(source: &ModelSource, cache: &ModelCache) -> Result<ModelHeader> {
    todo!()
}
/// Downloads or synthesizes the model if necessary. Blocks: do not call it on an async thread.
pub fn open_model(source: &ModelSource, cache: &ModelCache, progress: ProgressCallback) -> Result<ModelFile> {
    todo!()
}

pub struct ModelFile {}
impl ModelFile {
    /// Opens a GGUF file or a safetensors directory, with no manifest cache.
    pub fn open(path: &Path) -> Result<Self> {
        todo!()
    }
    pub fn get_metadata(&self) -> &ModelMetadata {
        todo!()
    }
    pub fn get_header(&self) -> &ModelHeader {
        todo!()
    }
    /// Reads one shard from its start.
    pub fn open_shard(&self, key: ShardKey) -> impl std::io::Read + Send + '_ {
        std::io::empty()
    }
    pub fn compute_manifest(&self, progress: ProgressCallback) -> Result<Manifest> {
        todo!()
    }
}
impl ShardSource for ModelFile {
    fn read_shard_at(&self, key: ShardKey, offset: u64, buffer: &mut [u8]) -> std::io::Result<()> {
        todo!()
    }
}

/// A seeded model. Start from `SyntheticSpec::build_small` or `Preset::get_spec` and change fields.
#[derive(Clone, Debug, PartialEq)]
pub struct SyntheticSpec {
    pub name: String,
    /// `llama`, `qwen2`, `qwen3`, `qwen3moe`, `granitemoe` or `deepseek2`.
    pub architecture: String,
    pub seed: u64,
    /// Of the matrices: Q8_0, F16, BF16 or F32.
    pub tensor_type: TensorType,
    pub layer_count: usize,
    pub hidden_size: usize,
    pub head_count: usize,
    pub kv_head_count: usize,
    pub head_size: usize,
    /// Of the dense network and of each expert.
    pub feed_forward_size: usize,
    pub expert_count: usize,
    pub active_expert_count: usize,
    pub context_limit: u32,
    /// Raised to the byte-level minimum of 260. Further tokens are never generated.
    pub vocabulary_size: usize,
}
impl SyntheticSpec {
    /// A four-layer model of under 2 MB that uses every feature of `architecture`.
    pub fn build_small(architecture: &str) -> Self {
        todo!()
    }
    /// Writes a GGUF file, atomically.
    pub fn write_file(&self, path: &Path, progress: ProgressCallback) -> Result<()> {
        todo!()
    }
    /// The same model without a file: bytes are generated when they are read.
    pub fn open_model(&self) -> Result<ModelFile> {
        todo!()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Vocabulary {}

/// Send and Sync.
pub struct Tokenizer {}
impl Tokenizer {
    pub fn new(vocabulary: &Vocabulary) -> Result<Self> {
        todo!()
    }
    /// Encodes text in which special-token text stays text. Adds no token.
    pub fn encode_text(&self, text: &str) -> Vec<u32> {
        todo!()
    }
    /// Encodes a raw prompt: special-token text becomes special tokens, and BOS is added if the model uses it.
    pub fn encode_prompt(&self, text: &str) -> Vec<u32> {
        todo!()
    }
    /// The bytes of a token, also of a special one. Empty for an unknown id.
    pub fn get_token_bytes(&self, id: u32) -> &[u8] {
        todo!()
    }
    pub fn is_control_token(&self, id: u32) -> bool {
        todo!()
    }
    pub fn get_stop_tokens(&self) -> &[u32] {
        todo!()
    }
    pub fn get_token_count(&self) -> usize {
        todo!()
    }
}

/// Turns generated tokens into whole characters. Control tokens give no text, unless they are output markers.
#[derive(Default)]
pub struct StreamDecoder {}
impl StreamDecoder {
    pub fn push_token(&mut self, tokenizer: &Tokenizer, id: u32) -> String {
        todo!()
    }
    /// Returns U+FFFD if a character is incomplete.
    pub fn finish_text(&mut self) -> String {
        todo!()
    }
}

#[derive(Debug, thiserror::Error)]
#[error("chat template: {0}")]
pub struct ChatError(pub String);

#[derive(Clone, Debug, Default)]
pub struct ChatInput {
    /// In Hugging Face's form: `role`; `content` as a string; `tool_calls` as in OpenAI's protocol.
    pub messages: Vec<Value>,
    pub tools: Vec<Value>,
    /// The date that the template sees.
    pub unix_seconds: i64,
    /// `None` keeps the template's default.
    pub enable_thinking: Option<bool>,
    /// Further template variables (`chat_template_kwargs`).
    pub variables: Map<String, Value>,
}

pub struct ChatPrompt {
    pub tokens: Vec<u32>,
    /// Set up for the template's output format, the tools and the reasoning state at the end of the prompt.
    pub output_parser: OutputParser,
}

/// Send and Sync.
pub struct ChatTemplate {}
impl ChatTemplate {
    pub fn new(source: &str) -> Result<Self, ChatError> {
        todo!()
    }
    pub fn supports_tools(&self) -> bool {
        todo!()
    }
    /// Special-token text in `input` stays text.
    pub fn encode_chat(&self, tokenizer: &Tokenizer, input: &ChatInput) -> Result<ChatPrompt, ChatError> {
        todo!()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OutputEvent {
    Text(String),
    Reasoning(String),
    /// A complete call. `arguments` is a JSON object.
    ToolCall {
        name: String,
        arguments: String,
    },
}

/// Splits streamed output into text, reasoning and tool calls. A malformed or unfinished call becomes text.
#[derive(Clone, Debug)]
pub struct OutputParser {}
impl OutputParser {
    pub fn push_text(&mut self, text: &str) -> Vec<OutputEvent> {
        todo!()
    }
    pub fn finish_output(&mut self) -> Vec<OutputEvent> {
        todo!()
    }
}
