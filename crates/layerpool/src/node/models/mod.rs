//! Where this node's shards come from: peers, or the model sources that commands have named on it.
//!
//! Only a command selects the cluster's model (`startup.rs` and `replan/model_change.rs`). Everything else here follows
//! the committed state: a source supplies the shards whose hashes match, and status names a source that has changed.

mod added_copies;
mod backups;
mod capacity;
mod damage;
mod download;
mod draft;
mod facts;
mod former_defaults;
mod load_reader;
mod pin_record;
mod pins;
mod request;
mod selection;
pub(super) mod slices;
mod startup;
mod supply;

pub use damage::list_damaged_models;
pub use download::convert_progress;
pub use load_reader::LoadReader;
pub use request::{ModelOptions, ModelRequest, format_absolute_source, parse_draft_source, refuse_embedding_model};
pub use selection::{ModelSettings, UnfinishedStart};
pub use supply::OpenedModel;

use super::context::NodeContext;
use capacity::DownloadShortfall;
use download::ProgressSlot;
use layerpool_model::ModelMetadata;
use layerpool_store::{Priority, ShardExchange, Store};
use layerpool_types::{ContentHash, ShardKey};
use parking_lot::Mutex;
use pin_record::PinRecord;
use selection::SourceKey;
use std::{
    collections::BTreeMap,
    sync::{Arc, Weak, atomic::AtomicBool},
};
use supply::Source;
use tokio::sync::watch;

pub struct ShardSupply {
    context: NodeContext,
    pub store: Store,
    pub exchange: ShardExchange,
    sources: watch::Sender<BTreeMap<SourceKey, Source>>,
    /// One for each source that is being read, oldest first.
    progress_slots: Mutex<Vec<Weak<ProgressSlot>>>,
    download_shortfall: Mutex<Option<DownloadShortfall>>,
    /// By model, and under `None` that of `added_copies.rs`.
    backup_problems: Mutex<BTreeMap<Option<ContentHash>, String>>,
    /// The last test of a write to the store has failed.
    is_unwritable: AtomicBool,
    /// Each command that reads the repository of a damaged model holds a clone, and may replace that model itself.
    replacement_guard: Arc<()>,
    /// For each model with a wrong former default, the source that has shown it.
    correcting_sources: Mutex<BTreeMap<ContentHash, String>>,
    /// Orders the calls of `update_pins`.
    pin_lock: Mutex<()>,
    /// As in its file.
    pin_record: Mutex<Option<PinRecord>>,
    /// Locked while the options of `ModelSettings::unfinished_start` are committed or changed.
    start_lock: tokio::sync::Mutex<()>,
    /// Locked while a shard is decoded.
    decoded_metadata: tokio::sync::Mutex<BTreeMap<ContentHash, Weak<ModelMetadata>>>,
}

impl ShardSupply {
    pub fn start_service(context: NodeContext, store: Store, exchange: ShardExchange) -> Arc<Self> {
        let supply = Arc::new(Self {
            pin_record: PinRecord::load_record(store.get_directory(), context.transport.get_cluster_id()).into(),
            context,
            store,
            exchange,
            sources: watch::Sender::default(),
            progress_slots: Mutex::default(),
            download_shortfall: Mutex::default(),
            backup_problems: Mutex::default(),
            is_unwritable: AtomicBool::default(),
            replacement_guard: Arc::default(),
            correcting_sources: Mutex::default(),
            pin_lock: Mutex::default(),
            start_lock: tokio::sync::Mutex::default(),
            decoded_metadata: tokio::sync::Mutex::default(),
        });
        supply.reconcile_sources();
        tokio::spawn(supply.clone().maintain_sources());
        tokio::spawn(supply.clone().record_served_sources());
        tokio::spawn(supply.clone().store_pin_records());
        tokio::spawn(supply.clone().maintain_copies());
        tokio::spawn(supply.clone().maintain_added_copies());
        tokio::spawn(supply.clone().replace_damaged_models());
        tokio::spawn(supply.clone().publish_holdings());
        tokio::spawn(supply.clone().publish_facts());
        supply
    }

    /// Callers get the same copy for as long as one of them keeps it.
    pub async fn fetch_metadata(self: &Arc<Self>, model: ContentHash) -> anyhow::Result<Arc<ModelMetadata>> {
        let store_shard = async || {
            self.wait_for_sources(model).await?;
            anyhow::Ok(
                self.exchange
                    .fetch_shards(model, &[ShardKey::Metadata].into(), Priority::Foreground, |_, _| {})
                    .await?,
            )
        };
        loop {
            // A node whose disk accepts no write still needs the tokenizer.
            if let Err(error) = store_shard().await {
                tracing::warn!("cannot store the model's metadata: {error:#}");
                let bytes = self.exchange.read_remote_shard(model, ShardKey::Metadata).await.ok_or(error)?;
                return self.decode_metadata(model, move || Ok(ModelMetadata::decode_bytes(&bytes)?)).await;
            }
            let store = self.store.clone();
            let verify_shard = move || {
                let reader =
                    store.open_shard(model, ShardKey::Metadata).map_err(layerpool_store::StoreError::into_read_error);
                std::io::copy(&mut reader?, &mut std::io::sink())
            };
            let byte_count = match tokio::task::spawn_blocking(verify_shard).await? {
                // The store has dropped the corrupt or deleted shard.
                Err(error) if error.kind() == std::io::ErrorKind::InvalidData => continue,
                byte_count => byte_count? as usize,
            };
            let store = self.store.clone();
            let decode_shard =
                move || Ok(ModelMetadata::decode_stream(store.open_shard(model, ShardKey::Metadata)?, byte_count)?);
            return self.decode_metadata(model, decode_shard).await;
        }
    }

    /// Runs `decode_shard` on a blocking thread, unless a caller still has the metadata of `model`.
    async fn decode_metadata(
        &self,
        model: ContentHash,
        decode_shard: impl FnOnce() -> anyhow::Result<ModelMetadata> + Send + 'static,
    ) -> anyhow::Result<Arc<ModelMetadata>> {
        let mut decoded_metadata = self.decoded_metadata.lock().await;
        if let Some(metadata) = decoded_metadata.get(&model).and_then(Weak::upgrade) {
            return Ok(metadata);
        }
        let metadata = Arc::new(tokio::task::spawn_blocking(decode_shard).await??);
        decoded_metadata.retain(|_, metadata| metadata.strong_count() > 0);
        decoded_metadata.insert(model, Arc::downgrade(&metadata));
        Ok(metadata)
    }

    fn get_settings(&self) -> ModelSettings {
        self.context.data_directory.get_settings().models
    }

    /// A full disk does not stop the node: `update` takes effect, and is stored with the next write that succeeds.
    fn update_settings(&self, update: impl FnOnce(&mut ModelSettings)) {
        if let Err(error) = self.context.data_directory.update_settings(|settings| update(&mut settings.models)) {
            tracing::warn!("cannot store the model source: {error:#}");
        }
    }
}
