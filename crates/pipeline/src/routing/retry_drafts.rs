//! The output of interrupted requests, from which an equal request drafts. It is kept in memory only.

use layerpool_types::{ContentHash, GenerationRequest};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

const MAX_ENTRY_COUNT: usize = 256;
const MAX_TOKEN_COUNT: usize = 1 << 18;

#[derive(Default)]
pub struct RetryDrafts {
    /// Oldest first.
    entries: Mutex<VecDeque<(ContentHash, Vec<u32>)>>,
    /// By recorder. A request whose node has lost power stays open for seconds, and its retry may come sooner.
    pub(super) open_outputs: Mutex<BTreeMap<u64, (ContentHash, Vec<u32>)>>,
    recorder_count: AtomicU64,
}

/// Collects a request's output, and keeps it as a draft if dropped before `is_finished`.
pub struct OutputRecorder<'a> {
    drafts: &'a RetryDrafts,
    id: u64,
    key: ContentHash,
    pub tokens: Vec<u32>,
    pub is_finished: bool,
}

impl RetryDrafts {
    pub fn start_recording(&self, request: &GenerationRequest) -> OutputRecorder<'_> {
        let key = ContentHash::hash_value(&(request.cache_scope, &request.prompt, &request.sampling));
        self.record_under_key(key)
    }

    pub(super) fn record_under_key(&self, key: ContentHash) -> OutputRecorder<'_> {
        let id = self.recorder_count.fetch_add(1, Relaxed);
        OutputRecorder { drafts: self, id, key, tokens: Vec::new(), is_finished: false }
    }

    pub fn clear_entries(&self) {
        self.entries.lock().clear();
    }
}

impl OutputRecorder<'_> {
    pub fn add_tokens(&mut self, tokens: &[u32]) {
        self.tokens.extend(tokens);
        let mut outputs = self.drafts.open_outputs.lock();
        let (_, shared_tokens) = outputs.entry(self.id).or_insert((self.key, Vec::new()));
        shared_tokens.extend_from_slice(&self.tokens[shared_tokens.len()..]);
    }

    /// The longest output of another, equal request.
    pub fn find_draft(&self) -> Vec<u32> {
        let (entries, outputs) = (self.drafts.entries.lock(), self.drafts.open_outputs.lock());
        let others = outputs.iter().filter(|(id, _)| **id != self.id).map(|(_, output)| output).chain(&*entries);
        let drafts = others.filter(|(key, _)| *key == self.key).map(|(_, tokens)| tokens);
        drafts.max_by_key(|tokens| tokens.len()).cloned().unwrap_or_default()
    }
}

impl Drop for OutputRecorder<'_> {
    fn drop(&mut self) {
        let mut entries = self.drafts.entries.lock();
        self.drafts.open_outputs.lock().remove(&self.id);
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
