//! Which pages and segments the stages store for a session. A segment is consecutive rows of a page that is not full.

use super::{
    Output, Scheduler,
    progress::PrefillRate,
    session::{Session, SessionState},
};
use crate::{
    ring::frame::{PageMessage, StoreRequest},
    scheduler::prefix_cache::{PAGE_LENGTH, PrefixCache},
};
use layerpool_page_store::PageKey;
use layerpool_types::PageScopes;
use std::time::{Duration, Instant};

/// A restarted stage computes the rows of this much decoding again (`journal/resumed-streams.md`).
pub const SEGMENT_INTERVAL: Duration = Duration::from_millis(500);
/// The last rows of a prompt are stored at once if computing them takes this long, which is far above the cost of a file.
const MIN_PROMPT_SEGMENT_DURATION: Duration = Duration::from_millis(5);

/// What the stages have been told to store.
pub(super) struct StoredPrefix {
    position_count: usize,
    /// Of the last full page.
    parent_key: PageKey,
    extended_at: Instant,
}

impl StoredPrefix {
    pub fn new(root_key: PageKey, now: Instant) -> Self {
        Self { position_count: 0, parent_key: root_key, extended_at: now }
    }

    /// The first position of the page that is not stored whole, and that page's parent key.
    pub fn get_open_page(&self) -> (usize, PageKey) {
        (self.position_count - self.position_count % PAGE_LENGTH, self.parent_key)
    }
}

/// The key of the page that ends with the last of `tokens`.
fn derive_last_key(root_key: PageKey, tokens: &[u32]) -> PageKey {
    tokens.chunks(PAGE_LENGTH).fold(root_key, |key, tokens| key.derive_child(tokens))
}

/// As `derive_last_key`, unless that page is full or the first, which no lookup needs.
fn derive_partial_key(root_key: PageKey, tokens: &[u32]) -> Option<PageKey> {
    (tokens.len() > PAGE_LENGTH && !tokens.len().is_multiple_of(PAGE_LENGTH)).then(|| derive_last_key(root_key, tokens))
}

impl Scheduler {
    /// Stores the last page of `tokens` under their key, if memory has them. The page's later rows do not matter.
    pub fn store_prefix(&mut self, scopes: impl Into<PageScopes>, cache_generation: u64, tokens: &[u32]) {
        let root_key = self.config.page_format.derive_request_root(scopes.into());
        let Some(allocation) = self.cache.find_last_page(root_key, tokens).filter(|_| self.is_linked) else { return };
        if self.cache.has_shared_scope(allocation) && tokens.len() >= PAGE_LENGTH {
            let key = derive_last_key(root_key, tokens).derive_checkpoint();
            self.outputs.push_back(Output::StoreCheckpoint { key, cache_generation });
        }
        let Some(page) = derive_partial_key(root_key, tokens).map(|key| (allocation, key)) else { return };
        self.outputs.push_back(Output::Pages(PageMessage::Store(StoreRequest {
            pages: vec![page],
            segment: None,
            obsolete_segments: Vec::new(),
            first_index: (tokens.len() / PAGE_LENGTH) as u32,
            first_computed_index: 0,
            session_age: Duration::ZERO,
            cache_generation,
        })));
    }
}

impl Session {
    /// For the rows before `end`, whose tokens are known. A session's first request lists the cached pages too, which renews them on
    /// disk and restores any that a stage has lost.
    pub(super) fn build_store_request(
        &mut self,
        end: usize,
        cache: &PrefixCache,
        rate: &PrefillRate,
        now: Instant,
    ) -> Option<StoreRequest> {
        let page_start = end - end % PAGE_LENGTH;
        let mut request = self.list_new_pages(cache, page_start, now);
        // A repeated prompt, or a follow-up with another answer, lacks the tokens that name the page at the release.
        if end == self.prompt_length && !self.has_output() {
            let token_count = self.get_checkpoint_position().unwrap_or(end - 1);
            let key = derive_partial_key(self.table.root_key, &self.request.prompt[..token_count]);
            request.pages.extend(key.map(|key| (cache.get_allocation(&self.table, token_count / PAGE_LENGTH), key)));
        }
        let positions = self.stored.position_count..end;
        let is_due = now - self.stored.extended_at >= SEGMENT_INTERVAL
            || (end == self.prompt_length && rate.estimate_duration(positions.clone()) >= MIN_PROMPT_SEGMENT_DURATION);
        if is_due && self.stores_segments && end >= self.prompt_length && !positions.is_empty() {
            let key = self.stored.parent_key.derive_segment(&self.request.prompt[page_start..end]);
            let rows = (positions.start - page_start) as u32..(end - page_start) as u32;
            request.segment = Some(((cache.get_allocation(&self.table, end / PAGE_LENGTH), key), rows));
            self.stream.segments.push((end / PAGE_LENGTH, key));
            (self.stored.position_count, self.stored.extended_at) = (end, now);
        }
        // Until its last row is confirmed, a stream may have to continue inside a page.
        let full_count = self.table.confirmed_count / PAGE_LENGTH;
        let obsolete = Vec::from_iter(self.stream.segments.extract_if(.., |(page_index, _)| *page_index < full_count));
        if !obsolete.is_empty() {
            request.obsolete_segments.extend(obsolete.iter().map(|(_, key)| key));
            self.deleted_segments = obsolete;
        }
        Some(request).filter(StoreRequest::has_effect)
    }

    /// At the release, the last page replaces its segments even if it is not full.
    pub(super) fn build_final_store_request(&mut self, cache: &PrefixCache, now: Instant) -> Option<StoreRequest> {
        if self.state != SessionState::Running || self.table.page_copy.is_some() {
            return None;
        }
        let end = Some(self.table.confirmed_count).filter(|&count| count >= PAGE_LENGTH);
        let mut request = self.list_new_pages(cache, end.unwrap_or(0), now);
        request.obsolete_segments.extend(self.stream.segments.drain(..).map(|(_, key)| key));
        Some(request).filter(StoreRequest::has_effect)
    }

    fn list_new_pages(&mut self, cache: &PrefixCache, end_position: usize, now: Instant) -> StoreRequest {
        let first_index = self.stored.position_count / PAGE_LENGTH;
        let pages = self.request.prompt[..end_position].chunks(PAGE_LENGTH).enumerate().skip(first_index);
        let pages = pages.map(|(index, tokens)| {
            let parent_key = self.stored.parent_key.derive_child(tokens);
            self.stored = StoredPrefix { position_count: end_position, parent_key, extended_at: now };
            (cache.get_allocation(&self.table, index), parent_key)
        });
        StoreRequest {
            pages: pages.collect(),
            segment: None,
            obsolete_segments: Vec::new(),
            first_index: first_index as u32,
            first_computed_index: (self.cached_tokens / PAGE_LENGTH) as u32,
            session_age: now - self.running_since,
            cache_generation: self.request.cache_generation,
        }
    }
}
