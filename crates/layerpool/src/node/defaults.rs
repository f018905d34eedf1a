//! The defaults and limits of options that both the commands and the node apply.

use anyhow::{Context, ensure};
use layerpool_engine::MAX_THREAD_COUNT;
use std::path::PathBuf;

pub const DEFAULT_SESSION_COUNT: u32 = 6;
const MAX_SESSION_COUNT: u32 = 100_000;
const DEFAULT_CONTEXT_TOKENS: u32 = 32_768;
/// A prompt of this many tokens fits one message to a chain's first stage.
const MAX_CONTEXT_TOKENS: u32 = 1 << 20;

pub fn check_session_count(session_count: u32) -> anyhow::Result<u32> {
    ensure!(
        (1..=MAX_SESSION_COUNT).contains(&session_count),
        "--sessions is {session_count}, expected 1 to {MAX_SESSION_COUNT}"
    );
    Ok(session_count)
}

/// Applies the default of `--context`, and checks it against the model's `context_limit`.
pub fn resolve_context_tokens(context_tokens: Option<u32>, context_limit: u32) -> anyhow::Result<u32> {
    let max_tokens = context_limit.min(MAX_CONTEXT_TOKENS);
    let context_tokens = context_tokens.unwrap_or(DEFAULT_CONTEXT_TOKENS.min(max_tokens));
    ensure!(
        (2..=max_tokens).contains(&context_tokens),
        "--context is {context_tokens}, expected 2 to {max_tokens} tokens for this model"
    );
    Ok(context_tokens)
}

/// The directory for downloaded models and cached manifests, which all of a user's nodes share.
pub fn resolve_cache_directory() -> anyhow::Result<PathBuf> {
    std::env::var_os("LAYERPOOL_CACHE_DIR")
        .map(PathBuf::from)
        .or_else(|| Some(dirs::cache_dir()?.join("layerpool")))
        .context("this user has no home directory; set LAYERPOOL_CACHE_DIR")
}

pub fn get_default_thread_count() -> usize {
    num_cpus::get().min(num_cpus::get_physical()).min(MAX_THREAD_COUNT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn context_is_limited_by_the_model_and_by_the_message_size() {
        assert_eq!(resolve_context_tokens(None, 4096).unwrap(), 4096);
        assert_eq!(resolve_context_tokens(None, u32::MAX).unwrap(), DEFAULT_CONTEXT_TOKENS);
        for (context_tokens, context_limit) in [(1, 4096), (4097, 4096), (MAX_CONTEXT_TOKENS + 1, u32::MAX)] {
            assert!(resolve_context_tokens(Some(context_tokens), context_limit).is_err(), "{context_tokens}");
        }
    }
}
