//! What a session may reuse in a scope that several people share. See `journal/bugs/shared-cache-scope.md`.
//!
//! A checkpoint is the end of a whole prompt, answer or public prefix. A session reuses another prompt's KV only up to a
//! checkpoint, so a guess of a part of that prompt changes neither `cached_tokens` nor the rows that it computes.

use super::{
    Output, Scheduler,
    prefix_cache::{PAGE_LENGTH, PrefixCache},
    session::{ExitReason, Session},
};
use layerpool_types::ContentHash;

pub(super) fn hash_prompt(prompt: &[u32]) -> ContentHash {
    ContentHash::hash_value(&prompt)
}

impl Session {
    pub(super) fn get_checkpoint_position(&self) -> Option<usize> {
        self.request.checkpoint_position.map(|position| (position as usize).clamp(1, self.stream.output_start))
    }

    /// The cacheable tokens that memory has, and that the session may reuse.
    pub(super) fn count_reusable_tokens(&self, cache: &PrefixCache) -> usize {
        let prompt = &self.request.prompt[..self.prompt_length];
        let (token_count, _) = cache.find_prefix(self.table.root_key, prompt, self.table.prompt_hash);
        token_count.max(self.table.confirmed_count).min(self.prompt_length - 1)
    }

    /// Beyond this position, the session's own pages of an interrupted prefill can have another prompt's snapshots, whose
    /// use would confirm a part of that prompt.
    pub(super) fn find_snapshot_limit(&self, cache: &PrefixCache) -> usize {
        if self.request.checkpoint_position.is_none() || self.has_output() {
            return usize::MAX;
        }
        cache.find_prefix(self.table.root_key, &self.request.prompt, None).0.max(self.stored_checkpoint_position)
    }

    /// The cacheable tokens that the session may reuse once `source` has computed its prompt.
    pub(super) fn count_shared_tokens(&self, source: &Session) -> usize {
        let pairs = source.request.prompt[..source.prompt_length].iter().zip(&self.request.prompt);
        let scopes = self.request.get_page_scopes();
        let pairs = pairs.take(scopes.count_common_positions(&source.request.get_page_scopes()));
        let shared_count = pairs.take_while(|(source_token, token)| source_token == token).count();
        let token_count = match source.get_checkpoint_position() {
            Some(position) if source.table.prompt_hash != self.table.prompt_hash => {
                if position <= shared_count {
                    position
                } else {
                    shared_count.min(scopes.count_public_tokens())
                }
            }
            _ => shared_count,
        };
        token_count.min(self.prompt_length - 1)
    }
}

impl Scheduler {
    /// Call this once a completion has extended the confirmed tokens of `slot` from `previous_count`.
    pub(super) fn record_checkpoints(&mut self, slot: usize, previous_count: usize) {
        let session = self.slots[slot].as_ref().expect("the slot is occupied");
        let (confirmed_count, output_start) = (session.table.confirmed_count, session.stream.output_start);
        let has_ended_prompt = (previous_count + 1..=confirmed_count).contains(&output_start);
        let has_ended_answer = session.exit_reason == Some(ExitReason::Ended) && confirmed_count >= output_start;
        let own_positions = session
            .get_checkpoint_position()
            .map(|position| [has_ended_prompt.then_some(position), has_ended_answer.then_some(confirmed_count)]);
        // A shared scope finds stored public pages only by their checkpoint, whichever scope has computed them.
        let public_count = session.request.get_page_scopes().count_public_tokens();
        let public_position = Some(public_count).filter(|&count| has_ended_prompt && count > 0);
        for position in own_positions.into_iter().flatten().chain([public_position]).flatten() {
            let key = self.cache.add_checkpoint(&session.table, position).derive_checkpoint();
            let output = Output::StoreCheckpoint { key, cache_generation: session.request.cache_generation };
            self.outputs.extend((position >= PAGE_LENGTH).then_some(output));
        }
    }
}
