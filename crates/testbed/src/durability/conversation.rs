//! One person's conversation, as the record of its turns.

use super::STEP_TIMEOUT;
use crate::load::{ChatClient, RequestRecord, create_chat_request, create_message, generate_text};
use crate::{Endpoint, wait_until};
use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use std::time::Duration;

/// Longer than the intervals at which nodes sync their pages and ask for new ones.
const QUIET_DURATION: Duration = Duration::from_secs(7);

pub struct Conversation {
    /// Determines the text and the `user`.
    pub seed: u32,
    pub turns: Vec<RequestRecord>,
}

impl Conversation {
    pub fn new(seed: u32) -> Self {
        Self { seed, turns: Vec::new() }
    }

    /// Fails unless the answer completes.
    pub async fn send_message(&mut self, client: &ChatClient, byte_count: usize, max_tokens: usize) -> Result<()> {
        let mut messages = Vec::new();
        if let Some(last) = self.turns.last() {
            messages.extend(last.request["messages"].as_array().into_iter().flatten().cloned());
            messages.push(create_message("assistant", &last.text));
        }
        let mut random = ChaCha8Rng::seed_from_u64((self.turns.len() as u64) << 32 | u64::from(self.seed));
        messages.push(create_message("user", &generate_text(&mut random, byte_count)));
        let mut request = create_chat_request(&messages, max_tokens, self.seed);
        (request["logprobs"], request["user"]) = (true.into(), format!("person-{}", self.seed).into());
        self.turns.push(client.complete_request(request).await?);
        Ok(())
    }

    /// The prompt and the answer of the last turn.
    pub fn count_tokens(&self) -> u64 {
        self.turns.last().and_then(|turn| turn.usage).map_or(0, |usage| usage.prompt_tokens + usage.completion_tokens)
    }

    /// For each follow-up, its cached tokens and those of an unlimited cache: all that the previous turn computed.
    pub fn list_hits(&self) -> impl DoubleEndedIterator<Item = (u64, u64)> {
        self.turns.windows(2).filter_map(|pair| {
            let (previous, usage) = (pair[0].usage?, pair[1].usage?);
            Some((usage.cached_tokens, previous.prompt_tokens + previous.completion_tokens - 1))
        })
    }

    /// Compares the last turn with the first.
    pub fn describe_last_turn(&self) -> Option<String> {
        let (cold_seconds, last) = (self.turns.first()?.get_time_to_first_token()?, self.turns.last()?);
        let (seconds, usage) = (last.get_time_to_first_token()?, last.usage?);
        Some(format!(
            "first token after {seconds:.2} s, {:.1}% of cold; {} of {} tokens cached; epoch {}",
            100.0 * seconds / cold_seconds,
            usage.cached_tokens,
            usage.prompt_tokens,
            last.get_epoch()?
        ))
    }
}

/// Waits until no node writes pages or has any left to copy.
pub async fn wait_until_copied(endpoints: &[Endpoint]) -> Result<()> {
    let sum_written_bytes = async || {
        let mut byte_count = 0;
        for endpoint in endpoints {
            let cache = endpoint.fetch_status().await?.local.cache;
            ensure!(cache.pending_source_count == 0, "{} has pages left to copy", endpoint.name);
            byte_count += cache.written_bytes;
        }
        Ok(byte_count)
    };
    let check_quiet = async || {
        let earlier_bytes = sum_written_bytes().await?;
        tokio::time::sleep(QUIET_DURATION).await;
        ensure!(sum_written_bytes().await? == earlier_bytes, "pages are being written");
        Ok(())
    };
    wait_until("all pages are stored and copied", STEP_TIMEOUT / 6, check_quiet).await
}
