//! A range of layers with their cache and scratch memory.

mod background;
mod images;
mod kv_loan;
mod prediction;
mod states;

pub use background::OwnedSegment;
pub use images::ImageRows;
pub use prediction::DraftState;
pub(crate) use prediction::PredictionWeights;

use crate::batch::{Segment, check_tokens};
use crate::error::ensure_argument;
use crate::head::Head;
use crate::kv_cache::{KvCache, KvGeometry};
use crate::layer::Layer;
use crate::layout::ShardLayout;
use crate::profile::WorkspaceSizes;
use crate::rows::Rows;
use crate::slices::select_vocabulary;
use crate::workspace::{LayerPass, StageLayers, Workspace};
use crate::{Block, ComputePool, EngineError, LoadedShard, Sampler, TermSums};
use background::BackgroundLayer;
use layerpool_grammar::GrammarCompiler;
use layerpool_model::{ModelConfig, ModelHeader};
use layerpool_tokenizer::{Tokenizer, Vocabulary};
use layerpool_types::{SamplingParameters, ShardKey, Share, StateCapacity};
use parking_lot::Mutex;
use prediction::PredictionLayer;
use std::ops::Range;
use std::sync::Arc;

/// Runs consecutive layers of a model. Only `new` allocates buffers.
pub struct StageModel {
    layer_range: Range<u32>,
    share: Share,
    embedding: Option<Arc<LoadedShard>>,
    layers: Arc<StageLayers>,
    head: Option<(Head, Arc<LoadedShard>)>,
    prediction: Option<PredictionLayer>,
    grammar_compiler: Option<Arc<GrammarCompiler>>,
    cache: Arc<Mutex<KvCache>>,
    kv_loan: Option<kv_loan::KvLoan>,
    /// Those that no background layer holds. The first is never lent, and also serves the head.
    workspaces: Vec<Workspace>,
    /// Oldest first.
    background_layers: Vec<BackgroundLayer>,
}

impl StageModel {
    /// Reserves `page_count` KV pages for each layer of `layer_range`. `shards` has `share` of those layers in
    /// any order, and the embedding and the head if `embed_tokens` and `compute_logits` will be called. The head
    /// is whole, or has `share` too.
    pub fn new(
        header: &ModelHeader,
        layer_range: Range<u32>,
        share: Share,
        shards: Vec<Arc<LoadedShard>>,
        page_count: u32,
    ) -> Result<Self, EngineError> {
        Self::with_kv_loan(header, layer_range, share, shards, page_count, None)
    }

    /// Like `new`. With `reservation`, the caches of experts borrow the memory of the pages above the highest one that has
    /// been written, and `reservation` is dropped once the stage has ended and they have returned it.
    pub fn with_kv_loan(
        header: &ModelHeader,
        layer_range: Range<u32>,
        share: Share,
        mut shards: Vec<Arc<LoadedShard>>,
        page_count: u32,
        reservation: Option<Arc<dyn Send + Sync>>,
    ) -> Result<Self, EngineError> {
        ensure_argument!(page_count > 0, "page_count is 0; expected at least 1");
        let config = header.config.clone();
        // A node may hold the shards of its other stages under other shares.
        shards.retain(|shard| match shard.get_key() {
            ShardKey::Layer(layer) => layer_range.contains(&layer),
            _ => [share, Share::WHOLE].contains(&shard.layout.slices.share),
        });
        for shard in &shards {
            let share = if shard.get_key() == ShardKey::Head { shard.layout.slices.share } else { share };
            if shard.layout != ShardLayout::new(header, shard.get_key(), share)? {
                return Err(EngineError::MissingShard(shard.get_key()));
            }
        }
        let find_shard = |key| shards.iter().find(|shard| shard.get_key() == key).cloned();
        let layers = layer_range.clone().map(ShardKey::Layer).map(|key| {
            let shard = find_shard(key).ok_or(EngineError::MissingShard(key))?;
            Ok((Layer::new(&config, &shard.layout)?, shard))
        });
        let layers = layers.collect::<Result<Vec<_>, EngineError>>()?;
        let head = find_shard(ShardKey::Head)
            .map(|shard| Head::new(&config, &shard.layout).map(|head| (head, shard)))
            .transpose()?;

        let (geometry, mut sizes) = (KvGeometry::from_config(&config)?, WorkspaceSizes::new(header));
        let select_heads = |(layer, shard): &(Layer, Arc<LoadedShard>)| {
            (geometry.select_heads(&shard.layout.slices), layer.cache_kind)
        };
        let caches = Vec::from_iter(layers.iter().map(select_heads));
        layers.iter().zip(&caches).for_each(|((layer, _), (held, _))| sizes.include_layer(layer, &config, held));
        head.iter().for_each(|(head, _)| sizes.include_head(head));
        let mut stage = Self {
            embedding: find_shard(ShardKey::Embedding),
            cache: Arc::new(Mutex::new(KvCache::new(geometry, &caches, page_count as usize, reservation.is_some())?)),
            kv_loan: None,
            workspaces: sizes.0.into_iter().map(|size| Workspace::new(&config, size)).collect::<Result<_, _>>()?,
            background_layers: Vec::new(),
            layers: Arc::new(StageLayers { config, layers, page_count, only_stores: false }),
            prediction: None,
            grammar_compiler: None,
            layer_range,
            share,
            head,
        };
        if let Some(reservation) = reservation {
            stage.start_loan(reservation);
        }
        stage.with_states(StateCapacity { state_count: 1, snapshot_count: 0 })
    }

    /// Lets the samplers of a last stage apply grammars.
    pub fn with_vocabulary(mut self, vocabulary: &Vocabulary) -> Result<Self, EngineError> {
        if self.head.is_some() && self.share.is_last() {
            self.grammar_compiler = Some(Arc::new(GrammarCompiler::new(Tokenizer::get_shared_instance(vocabulary)?)));
        }
        Ok(self)
    }

    pub fn create_sampler(&self, parameters: SamplingParameters) -> Sampler {
        Sampler::new(parameters, self.grammar_compiler.as_deref())
    }

    pub fn get_grammar_compiler(&self) -> Option<Arc<GrammarCompiler>> {
        self.grammar_compiler.clone()
    }

    /// The values in one row of activations.
    pub fn get_row_width(&self) -> usize {
        self.layers.config.get_row_width()
    }

    pub fn get_vocabulary_size(&self) -> usize {
        self.layers.config.vocabulary_size
    }

    /// The tokens whose logits `compute_logits` gives: this share's part of the vocabulary. May be empty.
    pub fn get_vocabulary_range(&self) -> Range<usize> {
        select_vocabulary(self.share, self.get_vocabulary_size())
    }

    /// The limit of `run_layers`. Equals `ModelProfile::max_batch_rows` while no layer runs in the background.
    pub fn get_max_batch_rows(&self) -> usize {
        self.workspaces[self.find_largest_workspace()].max_row_count
    }

    fn find_largest_workspace(&self) -> usize {
        (0..self.workspaces.len()).max_by_key(|&index| self.workspaces[index].max_row_count).unwrap_or(0)
    }

    pub fn get_layer_range(&self) -> Range<u32> {
        self.layer_range.clone()
    }

    /// Bytes of one KV head of one layer in an exported page.
    pub fn get_section_bytes(&self) -> usize {
        self.cache.lock().geometry.count_section_bytes()
    }

    pub fn build_row_layout(&self) -> crate::KvRowLayout {
        crate::KvRowLayout::new(self.cache.lock().geometry)
    }

    /// A prediction layer follows the stage's other layers.
    pub fn access_page(&mut self, page: u32, mut access: crate::PageAccess) -> Result<(), EngineError> {
        if !matches!(access, crate::PageAccess::Export(_)) {
            self.reclaim_page(page);
        }
        if let Some(prediction) = &mut self.prediction {
            access = prediction.access_page(page, access)?;
        }
        self.cache.lock().access_page(page as usize, access)
    }

    /// Writes one row of `activations` for each token.
    pub fn embed_tokens(&self, tokens: &[u32], activations: &mut [f32]) -> Result<(), EngineError> {
        let shard = self.embedding.as_ref().ok_or(EngineError::MissingShard(ShardKey::Embedding))?;
        embed_rows(&self.layers.config, shard, tokens, activations)
    }

    /// Runs `layers`, which are absolute indexes inside the stage's range, on up to `get_max_batch_rows` rows. Each
    /// layer stores the keys and values of all rows before any row attends. Calling it per layer costs no more.
    /// Requires a whole share.
    pub fn run_layers(
        &mut self,
        pool: &mut ComputePool,
        layers: Range<u32>,
        segments: &mut [Segment],
    ) -> Result<(), EngineError> {
        self.check_layers(&layers)?;
        layers.into_iter().try_for_each(|layer| self.run_pass(pool, layer, segments, LayerPass::Whole))
    }

    /// Writes the sums of this share's terms of one block to `sums`, which has an entry for each segment. The attention
    /// block also stores keys and values.
    ///
    /// Every member of a group calls this once for each block and row, even without a term, because it also mixes the
    /// residual streams and writes selections into the activations. `apply_sums` then ends the block.
    pub fn compute_terms(
        &mut self,
        pool: &mut ComputePool,
        layer: u32,
        block: Block,
        segments: &mut [Segment],
        sums: &mut [&mut TermSums],
    ) -> Result<(), EngineError> {
        self.check_layers(&(layer..layer.saturating_add(1)))?;
        self.run_pass(pool, layer, segments, LayerPass::Terms(block, sums))
    }

    /// Adds `total`, which is the result of `compute_terms` plus those of all other members, to the segment's
    /// `activations`. The residual of a row becomes NaN if a term of any member was NaN or too large.
    pub fn apply_sums(
        &self,
        pool: &mut ComputePool,
        activations: &mut [f32],
        total: &TermSums,
    ) -> Result<(), EngineError> {
        let (length, row_count, row_width) = (activations.len(), total.get_row_count(), self.get_row_width());
        ensure_argument!(
            length == row_count * row_width,
            "activations has {length} values; expected {row_count} rows of row_width {row_width}"
        );
        let mut rows = Rows::new(activations, row_count, row_width);
        total.add_to_residuals(pool, &mut rows, self.layers.config.get_residual_width())
    }

    fn run_pass(
        &mut self,
        pool: &mut ComputePool,
        layer: u32,
        segments: &mut [Segment],
        pass: LayerPass,
    ) -> Result<(), EngineError> {
        self.reclaim_pages(pool, segments.iter().map(|segment| segment.page_table));
        let (index, layer_index) = (self.find_largest_workspace(), (layer - self.layer_range.start) as usize);
        let mut cache = self.cache.lock();
        self.workspaces[index].run_layer(
            pool,
            &self.layers,
            (layer_index, cache.get_layer(layer_index)),
            segments,
            pass,
        )
    }

    fn check_layers(&self, layers: &Range<u32>) -> Result<(), EngineError> {
        let stage_range = &self.layer_range;
        ensure_argument!(
            stage_range.start <= layers.start && layers.end <= stage_range.end,
            "layers {layers:?} are not inside the stage's layers {stage_range:?}"
        );
        Ok(())
    }

    /// Calls `receive_logits(row_index, logits)` for each of any number of `rows`, in order. A row is the output of
    /// the model's last layer, and the logits are those of `get_vocabulary_range`.
    pub fn compute_logits(
        &mut self,
        pool: &mut ComputePool,
        rows: &[&[f32]],
        receive_logits: impl FnMut(usize, &[f32]),
    ) -> Result<(), EngineError> {
        let (head, shard) = self.head.as_ref().ok_or(EngineError::MissingShard(ShardKey::Head))?;
        let row_width = self.get_row_width();
        for row in rows {
            ensure_argument!(row.len() == row_width, "a row has {} values; expected row_width {row_width}", row.len());
        }
        let (tokens, arena) = (self.get_vocabulary_range(), self.workspaces[0].open_arena());
        let weights = (&shard.weights[..], &head.input, &shard.weights[..]);
        head.compute_logits(pool, (&self.layers.config, tokens), weights, arena, rows, receive_logits);
        Ok(())
    }

    /// Copies a KV page in all of the stage's layers.
    pub fn copy_page(&mut self, source_page: u32, destination_page: u32) -> Result<(), EngineError> {
        let page_count = self.layers.page_count;
        ensure_argument!(
            source_page.max(destination_page) < page_count,
            "source_page {source_page} or destination_page {destination_page} is not below page_count {page_count}"
        );
        self.reclaim_page(destination_page);
        self.cache.lock().copy_page(source_page as usize, destination_page as usize);
        if let Some(prediction) = &mut self.prediction {
            prediction.cache.copy_page(source_page as usize, destination_page as usize);
        }
        Ok(())
    }
}

fn embed_rows(
    config: &ModelConfig,
    shard: &LoadedShard,
    tokens: &[u32],
    activations: &mut [f32],
) -> Result<(), EngineError> {
    let &ModelConfig { hidden_size, vocabulary_size, embedding_scale, .. } = config;
    let (length, token_count, row_width) = (activations.len(), tokens.len(), config.get_row_width());
    ensure_argument!(
        length == token_count * row_width,
        "activations has {length} values; expected {token_count} rows of row_width {row_width}"
    );
    check_tokens(tokens.iter().copied(), vocabulary_size)?;
    let (table, _) = &shard.layout.tensors[0];
    let row_bytes = table.byte_count as usize / vocabulary_size;
    for (&token, row) in tokens.iter().zip(activations.chunks_exact_mut(row_width)) {
        if let Some(column) = config.get_token_column() {
            row[column] = f32::from_bits(token);
        }
        row[config.get_rope_columns()].fill(0.0);
        let (row, other_streams) = row[..config.get_residual_width()].split_at_mut(hidden_size);
        table.tensor_type.dequantize_row(&shard.weights[token as usize * row_bytes..][..row_bytes], row);
        row.iter_mut().for_each(|value| *value *= embedding_scale);
        other_streams.chunks_exact_mut(hidden_size).for_each(|stream| stream.copy_from_slice(row));
    }
    Ok(())
}
