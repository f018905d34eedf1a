//! System prompts that an administrator has published to all keys. See `journal/shared-prompts.md`.

mod public_prefix;
mod routes;

pub use public_prefix::{PrefixDigestCache, PromptRequests};
pub(crate) use routes::build_router;

use layerpool_types::SharedPromptRecord;
use miniz_oxide::{deflate::compress_to_vec, inflate::decompress_to_vec_with_limit};
use serde::{Deserialize, Serialize};
use std::sync::{Arc, OnceLock};

/// About 250,000 tokens of prose.
pub const MAX_SHARED_PROMPT_BYTES: usize = 1 << 20;
const MAX_NAME_BYTES: usize = 63;
const COMPRESSION_LEVEL: u8 = 6;
const BYTE_ORDER_MARK: char = '\u{feff}';

/// The published prompts, in the order of their names. Cloning is constant time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SharedPrompts(Arc<[SharedPrompt]>);

#[derive(Debug)]
pub struct SharedPrompt {
    record: Arc<SharedPromptRecord>,
    original_text: OnceLock<String>,
}

impl PartialEq for SharedPrompt {
    fn eq(&self, other: &Self) -> bool {
        self.record == other.record
    }
}

impl Eq for SharedPrompt {}

/// One entry of the reply to `AdminCommand::ListPrompts`.
#[derive(Debug, Serialize, Deserialize)]
pub struct SharedPromptStatus {
    pub name: String,
    pub text_bytes: u64,
    /// Those that can chat.
    pub models: Vec<PromptModelStatus>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct PromptModelStatus {
    pub model: String,
    /// Of a request with this system prompt and an empty question.
    pub token_count: usize,
    pub chain_count: usize,
    /// The chains that have all of its pages.
    pub computed_chain_count: usize,
    /// Over all chains.
    pub computed_percent: u8,
    /// Why it is not computed for this model.
    pub problem: Option<String>,
}

impl SharedPrompts {
    /// Omits the removed ones.
    pub fn from_records<'a>(records: impl IntoIterator<Item = &'a Arc<SharedPromptRecord>>) -> Self {
        let records = records.into_iter().filter(|record| record.compressed_text.is_some()).cloned();
        let mut prompts = Vec::from_iter(records.map(|record| SharedPrompt { record, original_text: OnceLock::new() }));
        prompts.sort_by_cached_key(|prompt| prompt.get_name().to_lowercase());
        Self(prompts.into())
    }
}

impl std::ops::Deref for SharedPrompts {
    type Target = [SharedPrompt];

    fn deref(&self) -> &[SharedPrompt] {
        &self.0
    }
}

impl SharedPrompt {
    /// Validates the arguments of `prompt add`, and returns `SharedPromptRecord::compressed_text`.
    pub fn compress_text(name: &str, text: &str) -> Result<Vec<u8>, String> {
        if !(1..=MAX_NAME_BYTES).contains(&name.len()) || name.contains(char::is_control) {
            return Err(format!("a prompt's name has 1 to {MAX_NAME_BYTES} bytes and no control character"));
        }
        if text.len() > MAX_SHARED_PROMPT_BYTES {
            return Err(format!("the text has {} bytes, and the limit is {MAX_SHARED_PROMPT_BYTES}", text.len()));
        }
        if trim_start(text).is_empty() {
            return Err("the text is empty".into());
        }
        Ok(compress_to_vec(text.trim_end().as_bytes(), COMPRESSION_LEVEL))
    }

    pub fn get_name(&self) -> &str {
        &self.record.name
    }

    /// With the file's byte-order mark and line endings.
    pub fn get_original_text(&self) -> &str {
        self.original_text.get_or_init(|| {
            let compressed_text = self.record.compressed_text.as_deref().map_or(&[][..], Vec::as_slice);
            let bytes = decompress_to_vec_with_limit(compressed_text, MAX_SHARED_PROMPT_BYTES).unwrap_or_default();
            String::from_utf8(bytes).unwrap_or_default()
        })
    }

    /// The text that `/cluster/prompts/NAME` returns.
    pub fn build_normalized_text(&self) -> String {
        trim_start(self.get_original_text()).replace("\r\n", "\n")
    }

    /// The start of `message` that equals this text, except for a byte-order mark, leading whitespace and carriage returns.
    fn find_spelling<'a>(&self, message: &'a str) -> Option<&'a str> {
        let mut remaining_bytes = trim_start(message).bytes();
        let mut expected_bytes = trim_start(self.get_original_text()).bytes().filter(|&byte| byte != b'\r');
        let is_match = expected_bytes.all(|expected| remaining_bytes.find(|&byte| byte != b'\r') == Some(expected));
        is_match.then(|| &message[..message.len() - remaining_bytes.len()])
    }
}

fn trim_start(text: &str) -> &str {
    text.trim_start_matches(|character: char| character.is_whitespace() || character == BYTE_ORDER_MARK)
}
