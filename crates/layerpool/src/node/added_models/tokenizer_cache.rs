//! The added models' tokenizers that are in memory. A plan reserves one only on its model's stages, but every node
//! serves the API, so the others are loaded on demand into the memory that no chain has.

use super::{ModelKey, get_model_key};
use crate::node::worker::Worker;
use layerpool_api::ServedModel;
use layerpool_control::ControlView;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::sync::{OnceCell, watch};

/// The part of the process's overhead that several tokenizers may share. `tokenizer_memory.rs` limits a single one.
const OVERHEAD_BYTES: u64 = 12_000_000;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

type ModelCell = Arc<OnceCell<Arc<ServedModel>>>;

pub struct TokenizerCache {
    worker: Arc<Worker>,
    /// Least recently used first.
    entries: Mutex<Vec<(ModelKey, ModelCell)>>,
}

impl TokenizerCache {
    pub fn start_service(worker: Arc<Worker>) -> Arc<Self> {
        let cache = Arc::new(Self { worker, entries: Mutex::default() });
        tokio::spawn(cache.clone().enforce_limit());
        cache
    }

    /// Waits while the tokenizers of open requests leave no memory for that of `key`.
    pub async fn obtain_model(&self, key: &ModelKey) -> anyhow::Result<Arc<ServedModel>> {
        let cell = loop {
            match self.reserve_entry(key) {
                Some(cell) => break cell,
                None => tokio::time::sleep(POLL_INTERVAL).await,
            }
        };
        let load_model = async || {
            let (name, hash, context_tokens) = key.clone();
            let metadata = self.worker.shards.fetch_metadata(hash).await?;
            let mut model =
                tokio::task::spawn_blocking(move || ServedModel::new(hash, &metadata, context_tokens)).await??;
            (model.name, model.is_added) = (name, true);
            layerpool_platform::release_free_heap();
            anyhow::Ok(Arc::new(model))
        };
        cell.get_or_try_init(load_model).await.cloned()
    }

    fn reserve_entry(&self, key: &ModelKey) -> Option<ModelCell> {
        let mut entries = self.entries.lock();
        let existing_cell = entries.extract_if(.., |(other_key, _)| other_key == key).next().map(|(_, cell)| cell);
        let cell = existing_cell.clone().unwrap_or_default();
        entries.push((key.clone(), cell.clone()));
        if self.evict_entries(&mut entries) || existing_cell.is_some() {
            return Some(cell);
        }
        entries.pop();
        None
    }

    /// Evicts the entries of former models, and unused ones beyond the limit. Returns whether the rest is within it.
    fn evict_entries(&self, entries: &mut Vec<(ModelKey, ModelCell)>) -> bool {
        let view = self.worker.context.get_view();
        let max_bytes = self.worker.ledger.count_free_bytes(self.worker.limits.borrow().budget_bytes) + OVERHEAD_BYTES;
        let entry_count = entries.len();
        entries.retain(|(key, _)| view.added_models.iter().any(|model| get_model_key(model) == *key));
        entries.retain(|(key, _)| self.worker.check_tokenizer_memory(key.1).is_ok());
        let is_within_limit = loop {
            let sizes = entries.iter().map(|(key, _)| self.count_unreserved_bytes(&view, key));
            let sizes = Vec::from_iter(sizes.enumerate().filter(|(_, byte_count)| *byte_count > 0));
            if sizes.len() <= 1 || sizes.iter().map(|(_, byte_count)| byte_count).sum::<u64>() <= max_bytes {
                break true;
            }
            let Some(&(index, _)) = sizes.iter().find(|(index, _)| is_unused(&entries[*index].1)) else { break false };
            entries.remove(index);
        };
        if entries.len() < entry_count {
            layerpool_platform::release_free_heap();
        }
        is_within_limit
    }

    fn count_unreserved_bytes(&self, view: &ControlView, key: &ModelKey) -> u64 {
        let has_stage = self.worker.context.iter_own_chains(view).any(|(_, chain)| chain.chain.model == key.1);
        let model = view.added_models.iter().find(|model| model.workload.model == key.1);
        model.filter(|_| !has_stage).map_or(0, |model| model.workload.profile.tokenizer_bytes)
    }

    async fn enforce_limit(self: Arc<Self>) -> Result<(), watch::error::RecvError> {
        let (mut views, mut limits) = (self.worker.context.control.watch_view(), self.worker.limits.clone());
        let mut charged_bytes = self.worker.ledger.watch_charged_bytes();
        loop {
            let is_within_limit = self.evict_entries(&mut self.entries.lock());
            tokio::select! {
                result = views.changed() => result?,
                result = limits.changed() => result?,
                result = charged_bytes.changed() => result?,
                () = tokio::time::sleep(POLL_INTERVAL), if !is_within_limit => {}
            }
        }
    }
}

fn is_unused(cell: &ModelCell) -> bool {
    Arc::strong_count(cell) == 1 && cell.get().is_none_or(|model| Arc::strong_count(model) == 1)
}
