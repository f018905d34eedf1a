//! The defaults and limits of options that both the commands and the node apply.

use anyhow::{Context, ensure};
use layerpool_engine::MAX_THREAD_COUNT;
use layerpool_types::format_size;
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

/// Refuses a `budget_bytes` that this machine could never provide.
pub fn check_memory_budget(budget_bytes: u64) -> anyhow::Result<u64> {
    let total_bytes = layerpool_platform::get_total_memory();
    ensure!(
        budget_bytes <= total_bytes,
        "the memory limit {} is more than this machine's {} of RAM",
        format_size(budget_bytes),
        format_size(total_bytes)
    );
    Ok(budget_bytes)
}

/// Applies the default of `--memory`. It also replaces a `stored_bytes` above the RAM, so that the node still starts.
pub fn resolve_memory_budget(stored_bytes: Option<u64>) -> u64 {
    let checked_bytes = stored_bytes.map(check_memory_budget).transpose();
    (checked_bytes.inspect_err(|error| tracing::warn!("{error}, so the default applies")).ok().flatten())
        .unwrap_or_else(layerpool_platform::get_default_memory_budget)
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
    fn memory_budget_is_at_most_the_ram() {
        let total_bytes = layerpool_platform::get_total_memory();
        assert_eq!(resolve_memory_budget(Some(total_bytes)), total_bytes);
        assert!(check_memory_budget(total_bytes + 1).is_err());
        assert!(resolve_memory_budget(Some(total_bytes + 1)) < total_bytes);
    }

    #[test]
    fn context_is_limited_by_the_model_and_by_the_message_size() {
        assert_eq!(resolve_context_tokens(None, 4096).unwrap(), 4096);
        assert_eq!(resolve_context_tokens(None, u32::MAX).unwrap(), DEFAULT_CONTEXT_TOKENS);
        for (context_tokens, context_limit) in [(1, 4096), (4097, 4096), (MAX_CONTEXT_TOKENS + 1, u32::MAX)] {
            assert!(resolve_context_tokens(Some(context_tokens), context_limit).is_err(), "{context_tokens}");
        }
    }
}
