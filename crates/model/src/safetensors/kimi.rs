//! What Kimi's checkpoints add to DeepSeek V3's: a tiktoken vocabulary, and since K2.5 a nested text model.

use super::hyperparameters::require_supported;
use super::special_tokens::{get_class_name, get_token_text};
use super::vocabulary::list_token_ids;
use crate::error::invalid;
use crate::{ModelError, Result};
use data_encoding::BASE64;
use layerpool_tokenizer::*;
use serde_json::{Value, json};

pub const MODEL_TYPE: &str = "kimi_k2";
pub const TIKTOKEN_NAME: &str = "tiktoken.model";

/// The ids that follow the learned tokens.
const SPECIAL_ID_COUNT: usize = 256;

/// Replaces the `config` of Kimi K2.5 to K2.7 with that of their text model. The vision tower is not used.
pub fn select_text_model(config: &mut Value) -> Result<()> {
    if config["model_type"] == "kimi_k25" {
        require_supported(&config["text_config"], "model_type", &[json!(MODEL_TYPE), json!("deepseek_v3")])?;
        super::multimodal::flatten_config(config);
        config["model_type"] = json!(MODEL_TYPE);
    }
    Ok(())
}

/// Each line of `text` has a token in base64, and its id, which is also its rank in merging. `stop_ids` is one id or a
/// list. The split pattern is in the checkpoint's Python code, so it is known only for Kimi's class.
pub fn read_vocabulary(text: &str, tokenizer_config: &Value, stop_ids: &Value) -> Result<Vocabulary> {
    if get_class_name(tokenizer_config) != "TikTokenTokenizer" {
        return Err(ModelError::refuse_feature("tiktoken class", get_class_name(tokenizer_config)));
    }
    let mut texts = TextList::default();
    for (id, line) in text.lines().filter(|line| !line.is_empty()).enumerate() {
        let token = line.split_once(' ').filter(|(_, rank)| rank.parse() == Ok(id));
        let bytes = token.and_then(|(token, _)| BASE64.decode(token.as_bytes()).ok());
        let bytes =
            bytes.ok_or_else(|| invalid!("{TIKTOKEN_NAME} has the line \"{line:.80}\"; expected base64 and {id}"))?;
        texts.push_text(&encode_byte_level(&bytes));
    }
    let mut tokens = Vec::from_iter(texts.iter_texts().map(|text| (text, TokenKind::Normal)));
    for id in tokens.len()..tokens.len() + SPECIAL_ID_COUNT {
        let token = &tokenizer_config["added_tokens_decoder"][id.to_string()];
        if let Some(text) = get_token_text(token) {
            tokens.resize(id, ("", TokenKind::Unused));
            tokens.push((text, if token["special"] == true { TokenKind::Control } else { TokenKind::Added }));
        }
    }
    let find_token = |role: &str| {
        let text = get_token_text(&tokenizer_config[role])?;
        tokens.iter().rposition(|(token_text, _)| *token_text == text).map(|id| id as u32)
    };
    let options = TokenizerOptions {
        split_patterns: vec![KIMI_K2_PATTERN.into()],
        prefers_whole_words: true,
        bos_token: find_token("bos_token"),
        eos_token: find_token("eos_token"),
        stop_tokens: list_token_ids(stop_ids).collect(),
        ..Default::default()
    };
    let scores = (0..tokens.len()).map(|id| -(id as f64)).collect();
    Ok(Vocabulary::new(&tokens, MergeSource::Scores(scores), options)?)
}
