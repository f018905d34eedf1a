//! The messages between a node and a grammar worker, and the worker's limits.

use super::GrammarError;
use super::parser::TokenList;
use super::token_mask::TokenMask;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::io::{self, Read, Write};
use std::time::Duration;

/// Beyond the token tries.
pub const MAX_HEAP_BYTES: usize = 64 << 20;
/// For compiling a grammar, accepting one token or computing one mask.
pub const MAX_STEP_CPU_TIME: Duration = Duration::from_secs(5);
pub const CPU_LIMIT_EXIT_CODE: i32 = 87;

#[derive(Serialize, Deserialize)]
pub enum WorkerRequest {
    /// The first message.
    SetVocabulary(TokenList),
    /// Starts a new text if `grammar` is present, and then accepts `tokens`.
    ComputeMask {
        grammar: Option<String>,
        tokens: Vec<u32>,
        /// At most [`MAX_HEAP_BYTES`].
        heap_limit_bytes: usize,
    },
    /// Answers [`WorkerReply::EncodeText`].
    EncodedText(Vec<u32>),
    ReleaseGrammar,
}

#[derive(Serialize, Deserialize)]
pub enum WorkerReply {
    /// The token tries are built. An exit before this is not caused by a grammar.
    Ready,
    Mask {
        mask: Result<TokenMask, GrammarError>,
        heap_bytes: usize,
    },
    /// The node has the tokenizer, so that no worker needs a copy.
    EncodeText(Vec<u8>),
    /// Repeated during a long step, so that the node can cancel it.
    Busy,
}

pub fn write_message(writer: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    let bytes = postcard::to_stdvec(message).map_err(io::Error::other)?;
    writer.write_all(&[&(bytes.len() as u32).to_le_bytes(), &bytes[..]].concat())?;
    writer.flush()
}

pub fn read_message<T: DeserializeOwned>(reader: &mut impl Read) -> io::Result<T> {
    let mut length_bytes = [0; 4];
    reader.read_exact(&mut length_bytes)?;
    let mut bytes = vec![0; u32::from_le_bytes(length_bytes) as usize];
    reader.read_exact(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}
