//! The metadata shard and its encoding.
//!
//! Data directories store the shard, and the model's hash covers its bytes, so a stored shard is never rewritten. It is
//! [`MAGIC`], a version byte, MessagePack with named fields, and the vocabulary's tables in postcard, where names would
//! multiply the size. A new field needs no new version: give it `#[serde(default, skip_serializing_if = ..)]`, which
//! keeps the hashes of the models that do not use it.

mod format_1;

use crate::error::invalid;
use crate::safetensors::{ENCODER_NAME, deepseek_v4, deepseek_v4_wording::WORDING_COMMENT};
use crate::{EmbeddingSettings, ModelError, ModelHeader, Result, SamplingDefaults};
use layerpool_tokenizer::{Alphabet, QWEN2_PATTERN, QWEN35_PATTERN, SpacePrefix, Vocabulary};
use layerpool_types::DraftReplay;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io::{BufReader, Read};

/// Format 1 starts with a varint, which never has this redundant form.
const MAGIC: [u8; 2] = [0x80, 0];
const FORMAT_VERSION: u8 = 2;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ModelMetadata {
    pub header: ModelHeader,
    pub vocabulary: Vocabulary,
    /// Jinja source. A base model has none.
    pub chat_template: Option<String>,
    /// The model's other templates by name, such as `tool_use`.
    pub named_chat_templates: BTreeMap<String, String>,
    pub sampling: SamplingDefaults,
    #[serde(default, skip_serializing_if = "EmbeddingSettings::is_default")]
    pub embedding_settings: EmbeddingSettings,
    /// Only a `replay:` source has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub draft_replay: Option<DraftReplay>,
}

/// A metadata shard that a manifest may name for a model's files.
pub struct MetadataEncoding {
    pub bytes: Vec<u8>,
    /// It lacks settings that the files imply, so the model should be selected again.
    pub is_incomplete: bool,
}

impl ModelMetadata {
    pub fn encode_bytes(&self) -> Vec<u8> {
        let mut bytes = [&MAGIC[..], &[FORMAT_VERSION]].concat();
        rmp_serde::encode::write_named(&mut bytes, self).expect("plain data always serializes");
        postcard::to_extend(&self.vocabulary.tables, bytes).expect("plain data always serializes")
    }

    /// Names the file without which the model's prompts differ from its publisher's.
    pub fn describe_missing_file(&self) -> Option<String> {
        (self.chat_template.as_deref() == Some(deepseek_v4::CHAT_TEMPLATE)).then(|| {
            format!(
                "{} was selected without its publisher's {ENCODER_NAME}, so its instructions for tools and \
                 reasoning_effort have other words; put that file into its directory, and run `layerpool model set`",
                self.header.name
            )
        })
    }

    /// Sets `ModelHeader::metadata_bytes`. The largest value has the longest encoding, which gives an upper bound.
    pub(crate) fn update_size(&mut self) {
        self.header.metadata_bytes = u64::MAX;
        self.header.metadata_bytes = self.encode_bytes().len() as u64;
    }

    /// The shard in every format, newest first. Each is built on demand. Use one only if a manifest has its hash.
    pub fn list_encodings(&self) -> impl Iterator<Item = MetadataEncoding> {
        let prefixes = [SpacePrefix::Always, SpacePrefix::AtStart, SpacePrefix::Never];
        self.list_format_encodings().chain(prefixes.into_iter().flat_map(|prefix| self.encode_with_prefix(prefix)))
    }

    /// Up to wire version 11, a checkpoint's `add_prefix_space` did not replace the `prefix` of its `tokenizer.json`.
    fn encode_with_prefix(&self, prefix: SpacePrefix) -> Vec<MetadataEncoding> {
        if !matches!(self.vocabulary.options.alphabet, Alphabet::Characters(own_prefix) if own_prefix != prefix) {
            return Vec::new();
        }
        let mut metadata = self.clone();
        metadata.vocabulary.options.alphabet = Alphabet::Characters(prefix);
        metadata.update_size();
        metadata.list_format_encodings().map(|encoding| MetadataEncoding { is_incomplete: true, ..encoding }).collect()
    }

    fn list_format_encodings(&self) -> impl Iterator<Item = MetadataEncoding> {
        let encode_newest = || MetadataEncoding { bytes: self.encode_bytes(), is_incomplete: false };
        let former_encodings = [false, true].into_iter().filter_map(|is_version_9| self.encode_former(is_version_9));
        std::iter::once_with(encode_newest)
            .chain(format_1::list_encodings(self))
            .chain(former_encodings)
            .chain(std::iter::once_with(|| self.encode_without_embedding_settings()).flatten())
    }

    /// Wire version 9 ignored them.
    fn encode_without_embedding_settings(&self) -> Option<MetadataEncoding> {
        (!self.embedding_settings.is_default()).then(|| {
            let mut metadata = Self { embedding_settings: EmbeddingSettings::default(), ..self.clone() };
            metadata.header.config.text_encoder.iter_mut().for_each(|encoder| encoder.unpooled_token_count = None);
            metadata.update_size();
            MetadataEncoding { bytes: metadata.encode_bytes(), is_incomplete: true }
        })
    }

    /// The shard of wire version 10 for a checkpoint, or that of version 9, which also had Qwen2's pattern for Qwen3.5.
    /// `None` if it equals a newer one.
    fn encode_former(&self, is_version_9: bool) -> Option<MetadataEncoding> {
        let mut metadata = self.clone();
        let options = &mut metadata.vocabulary.options;
        options.continues_at_separators = false;
        if is_version_9 {
            (options.split_patterns == [QWEN35_PATTERN])
                .then(|| options.split_patterns = vec![QWEN2_PATTERN.into()])?;
        }
        if let Some(template) = metadata.chat_template.as_mut().filter(|source| source.starts_with(WORDING_COMMENT)) {
            *template = deepseek_v4::CHAT_TEMPLATE.into();
        }
        (metadata != *self).then(|| {
            metadata.update_size();
            MetadataEncoding { bytes: metadata.encode_bytes(), is_incomplete: true }
        })
    }

    pub fn decode_bytes(bytes: &[u8]) -> Result<Self> {
        Self::decode_stream(bytes, bytes.len())
    }

    /// Decodes the `byte_count` bytes of `reader` without a copy of the encoded vocabulary in memory.
    pub fn decode_stream(reader: impl Read, byte_count: usize) -> Result<Self> {
        let (mut reader, mut prefix) = (BufReader::new(reader), [0; 3]);
        reader.read_exact(&mut prefix).map_err(describe_error)?;
        match prefix {
            [magic @ .., _] if magic != MAGIC => format_1::decode_stream(prefix.chain(reader), byte_count),
            [.., FORMAT_VERSION] => {
                let mut metadata: Self = rmp_serde::from_read(&mut reader).map_err(describe_error)?;
                metadata.vocabulary.tables = postcard::from_io((reader, &mut [][..])).map_err(describe_error)?.0;
                Ok(metadata)
            }
            [.., version] => Err(ModelError::refuse_feature("metadata format", version.to_string())),
        }
    }
}

fn describe_error(error: impl std::error::Error) -> ModelError {
    invalid!("metadata shard: {error}")
}
