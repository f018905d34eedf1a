//! The output of interrupted requests, from which an equal request drafts. It is kept in memory only.

use layerpool_types::{ContentHash, GenerationRequest};
use parking_lot::Mutex;
use std::collections::VecDeque;

const MAX_ENTRY_COUNT: usize = 256;
const MAX_TOKEN_COUNT: usize = 1 << 18;

#[derive(Default)]
pub struct RetryDrafts {
    /// Oldest first.
    entries: Mutex<VecDeque<(ContentHash, Vec<u32>)>>,
}

/// Collects a request's output, and keeps it as a draft if dropped before `is_finished`.
pub struct OutputRecorder<'a> {
    drafts: &'a RetryDrafts,
    key: ContentHash,
    pub tokens: Vec<u32>,
    pub is_finished: bool,
}

impl RetryDrafts {
    pub fn start_recording(&self, request: &GenerationRequest) -> OutputRecorder<'_> {
        let key = ContentHash::hash_value(&(request.cache_scope, &request.prompt, &request.sampling));
        OutputRecorder { drafts: self, key, tokens: Vec::new(), is_finished: false }
    }

    pub fn clear_entries(&self) {
        self.entries.lock().clear();
    }
}

impl OutputRecorder<'_> {
    pub fn find_draft(&self) -> Vec<u32> {
        let entries = self.drafts.entries.lock();
        entries.iter().find(|(key, _)| *key == self.key).map(|(_, tokens)| tokens.clone()).unwrap_or_default()
    }
}

impl Drop for OutputRecorder<'_> {
    fn drop(&mut self) {
        let mut entries = self.drafts.entries.lock();
        entries.retain(|(key, tokens)| *key != self.key || (!self.is_finished && tokens.starts_with(&self.tokens)));
        if !self.is_finished && !self.tokens.is_empty() && entries.iter().all(|(key, _)| *key != self.key) {
            entries.push_back((self.key, std::mem::take(&mut self.tokens)));
        }
        while entries.len() > MAX_ENTRY_COUNT
            || entries.iter().map(|(_, tokens)| tokens.len()).sum::<usize>() > MAX_TOKEN_COUNT
        {
            entries.pop_front();
        }
    }
}
