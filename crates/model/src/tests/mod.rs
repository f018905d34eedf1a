//! Tests of whole formats. They build their input files with the crate's private writer.

mod architectures;
mod deepseek_v4;
mod gguf;
mod kimi;
mod metadata;
mod safetensors;
mod text_encoder;

use crate::assembly::StoredTensor;
use crate::properties::Properties;
use crate::testing::*;
use crate::{ModelFile, Result, SyntheticSpec};
use layerpool_tokenizer::Tokenizer;
use std::io::Read;
