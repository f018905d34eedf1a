//! Reads the `tokenizer.ggml.*` keys, with the meaning that llama.cpp gives them.

use crate::error::require;
use crate::properties::Properties;
use crate::{ModelError, Result};
use layerpool_tokenizer::*;

pub fn read_vocabulary(properties: &Properties) -> Result<Vocabulary> {
    let texts = properties.get_texts("tokenizer.ggml.tokens")?.iter_texts();
    let token_count = texts.len();
    let type_ids = properties.get_optional("tokenizer.ggml.token_type")?.unwrap_or_else(|| vec![1i64; token_count]);
    require!(
        type_ids.len() == token_count,
        "tokenizer.ggml.token_type has {} entries for {token_count} tokens",
        type_ids.len()
    );
    let tokens = texts.zip(type_ids).map(|(text, type_id)| {
        let kind = match type_id {
            2 | 3 => TokenKind::Control,
            4 => TokenKind::Added,
            5 => TokenKind::Unused,
            6 => TokenKind::Byte,
            _ => TokenKind::Normal,
        };
        (text, kind)
    });

    let mut options = TokenizerOptions::default();
    let merges = match properties.get_required::<String>("tokenizer.ggml.model")?.as_str() {
        "gpt2" => {
            configure_pre_tokenizer(
                &properties.get_optional("tokenizer.ggml.pre")?.unwrap_or("default".to_owned()),
                &mut options,
            )?;
            // The converter labels SmolLM3's tokenizer `smaug-bpe`, which differs from it in this option.
            options.prefers_whole_words |=
                properties.get_optional::<String>("general.architecture")?.as_deref() == Some("smollm3");
            let merges = properties.get_texts("tokenizer.ggml.merges")?;
            MergeSource::Pairs(Box::new(merges.iter_texts().map(split_merge)))
        }
        "llama" => {
            let has_prefix = properties.get_optional("tokenizer.ggml.add_space_prefix")?.unwrap_or(true);
            options.alphabet = Alphabet::Characters(if has_prefix { SpacePrefix::Always } else { SpacePrefix::Never });
            (options.adds_bos, options.bos_token, options.eos_token) = (true, Some(1), Some(2));
            MergeSource::Scores(
                properties.get_optional("tokenizer.ggml.scores")?.unwrap_or_else(|| vec![0.0; token_count]),
            )
        }
        other => return Err(ModelError::refuse_feature("tokenizer model", other)),
    };
    let read_id = |role| {
        Ok::<_, ModelError>(
            properties.get_optional::<usize>(&format!("tokenizer.ggml.{role}_token_id"))?.map(|id| id as u32),
        )
    };
    options.bos_token = read_id("bos")?.or(options.bos_token);
    options.eos_token = read_id("eos")?.or(options.eos_token);
    options.stop_tokens = read_id("eot")?.into_iter().chain(read_id("eom")?).collect();
    options.adds_bos = properties.get_optional("tokenizer.ggml.add_bos_token")?.unwrap_or(options.adds_bos);
    if properties.get_optional("tokenizer.ggml.add_eos_token")? == Some(true) {
        let bos_token = options.bos_token.filter(|_| options.adds_bos);
        options.prompt_affixes = Some([bos_token, options.eos_token].map(Vec::from_iter));
    }
    Ok(Vocabulary::new(&tokens.collect::<Vec<_>>(), merges, options)?)
}

fn configure_pre_tokenizer(name: &str, options: &mut TokenizerOptions) -> Result<()> {
    let patterns: &[&str] = match name {
        "gpt-2" => &[GPT2_PATTERN],
        "smollm" | "refact" | "starcoder" => &[r"\p{N}", GPT2_PATTERN],
        "qwen2" | "deepseek-r1-qwen" => {
            options.composes_characters = true;
            &[QWEN2_PATTERN]
        }
        "qwen35" => {
            options.composes_characters = true;
            &[QWEN35_PATTERN]
        }
        "deepseek-v3" | "joyai-llm" => &DEEPSEEK_V3_PATTERNS,
        "dbrx" | "smaug-bpe" => &[LLAMA3_PATTERN],
        "llama-bpe" | "llama3" | "llama-v3" => {
            (options.prefers_whole_words, options.adds_bos) = (true, true);
            &[LLAMA3_PATTERN]
        }
        "glm4" | "chatglm-bpe" => {
            options.prefers_whole_words = true;
            &[LLAMA3_PATTERN]
        }
        "kimi-k2" => {
            options.prefers_whole_words = true;
            &[KIMI_K2_PATTERN]
        }
        "gpt-4o" => {
            options.prefers_whole_words = true;
            &[O200K_PATTERN]
        }
        "minimax-m2" => {
            options.composes_characters = true;
            &[O200K_PATTERN]
        }
        _ => return Err(ModelError::refuse_feature("pre-tokenizer", name)),
    };
    options.split_patterns = patterns.iter().map(|pattern| pattern.to_string()).collect();
    Ok(())
}
