//! A model's own prediction layer, which drafts tokens on the last stage. See `journal/prediction-layers.md`.
//!
//! Its key and value for a position depend only on the tokens up to that position, so they share the other layers' page
//! tables. Drafts write only to further pages, which belong to one session each.

use super::StageModel;
use crate::arena::Arena;
use crate::error::ensure_argument;
use crate::kv_cache::{KvCache, KvGeometry};
use crate::layer::Layer;
use crate::layout::{Matrix, ShardLayout, Vector};
use crate::product::{InputRows, multiply_matrices};
use crate::rows::Rows;
use crate::workspace::StageLayers;
use crate::{ComputePool, EngineError, LoadedShard, PageAccess, Segment};
use layerpool_kernels::{apply_rms_norm, normalize_heads};
use layerpool_model::ModelConfig;
use layerpool_types::{DRAFT_PAGE_COUNT, INTERLEAVED_ROWS, PAGE_TOKENS, ShardKey};
use std::sync::Arc;

/// The first workspace of every model holds this many rows.
const MAX_ROWS: usize = INTERLEAVED_ROWS;

/// The tensors that an ordinary layer lacks.
pub(crate) struct PredictionWeights {
    embedding_norm: Vector,
    state_norm: Vector,
    projection: Matrix,
    output_norm: Vector,
}

pub(super) struct PredictionLayer {
    weights: PredictionWeights,
    stage: StageLayers,
    pub cache: KvCache,
    /// `MAX_ROWS` rows of activations.
    rows: Vec<f32>,
}

/// One session's run of drafts.
pub struct DraftState {
    /// The output for the position before `position`: of the model's last layer at first, then of the prediction layer.
    row: Vec<f32>,
    position: u32,
    depth: usize,
    page_table: Vec<u32>,
}

impl DraftState {
    /// The most states in one call of `advance_drafts`.
    pub const MAX_BATCH_LENGTH: usize = MAX_ROWS;

    /// The tokens that `advance_drafts` has added. The pages hold at least `PAGE_TOKENS`.
    pub fn get_depth(&self) -> usize {
        self.depth
    }
}

struct Input<'a> {
    token: u32,
    previous_row: &'a [f32],
    /// Whether `previous_row` is an output of the prediction layer.
    is_drafted: bool,
}

impl PredictionWeights {
    pub fn new(layout: &ShardLayout) -> Result<Self, EngineError> {
        Ok(Self {
            embedding_norm: layout.require_vector("nextn.enorm.weight")?,
            state_norm: layout.require_vector("nextn.hnorm.weight")?,
            projection: layout.require_matrix("nextn.eh_proj.weight")?,
            output_norm: layout.require_vector("nextn.shared_head_norm.weight")?,
        })
    }

    fn take_buffers<'a>(&self, arena: &mut Arena<'a>, row_count: usize) -> (InputRows<'a>, Rows<'a, f32>) {
        let hidden_size = self.state_norm.length;
        (InputRows::take_from_arena(arena, row_count, 2 * hidden_size), arena.take_rows(row_count, hidden_size))
    }

    pub fn count_arena_bytes(&self, config: &ModelConfig, layer: &Layer) -> Result<usize, EngineError> {
        let layer_bytes = layer.count_scratch_bytes(config, &KvGeometry::from_config(config)?, MAX_ROWS);
        Ok(layer_bytes.max(Arena::measure_bytes(|arena| self.take_buffers(arena, MAX_ROWS))))
    }

    pub fn count_row_values(config: &ModelConfig) -> usize {
        MAX_ROWS * config.get_row_width()
    }
}

impl PredictionLayer {
    /// Applies the end of `access`, and returns the part for the stage's other layers.
    pub fn access_page<'a>(&mut self, page: u32, access: PageAccess<'a>) -> Result<PageAccess<'a>, EngineError> {
        let layer_bytes = self.cache.geometry.count_exported_bytes();
        let (others, own) = match access {
            PageAccess::Clear => (PageAccess::Clear, PageAccess::Clear),
            PageAccess::Export(bytes) => {
                let (others, own) = bytes.split_at_mut(bytes.len().saturating_sub(layer_bytes));
                (PageAccess::Export(others), PageAccess::Export(own))
            }
            PageAccess::Import(bytes) => {
                let (others, own) = bytes.split_at(bytes.len().saturating_sub(layer_bytes));
                (PageAccess::Import(others), PageAccess::Import(own))
            }
        };
        self.cache.access_page(page as usize, own).map(|()| others)
    }
}

fn require_layer(layer: &mut Option<PredictionLayer>) -> Result<&mut PredictionLayer, EngineError> {
    layer.as_mut().ok_or(EngineError::MissingShard(ShardKey::Prediction))
}

impl StageModel {
    /// Lets a stage that has the embedding and the head draft for `session_count` sessions at a time.
    pub fn with_prediction_layer(
        mut self,
        shards: &[Arc<LoadedShard>],
        session_count: u32,
    ) -> Result<Self, EngineError> {
        let shard = shards.iter().find(|shard| shard.get_key() == ShardKey::Prediction).cloned();
        let shard = shard.ok_or(EngineError::MissingShard(ShardKey::Prediction))?;
        let config = self.layers.config.clone();
        let (weights, layer) = (PredictionWeights::new(&shard.layout)?, Layer::new(&config, &shard.layout)?);
        self.workspaces[0].reserve_arena(weights.count_arena_bytes(&config, &layer)?)?;
        let page_count = self.layers.page_count + DRAFT_PAGE_COUNT * session_count;
        let cache = KvCache::new(KvGeometry::from_config(&config)?, &[layer.cache_kind], page_count as usize)?;
        let rows = vec![0.0; PredictionWeights::count_row_values(&config)];
        let stage = StageLayers { config, layers: vec![(layer, shard)], page_count, only_stores: false };
        self.prediction = Some(PredictionLayer { weights, stage, cache, rows });
        Ok(self)
    }

    /// Stores the prediction layer's keys and values for `segment`, which has passed the model's last layer and has a
    /// row for each of `tokens`. `previous_row` is the row before those. Without it, the first row stands in for it.
    pub fn store_prediction_rows(
        &mut self,
        pool: &mut ComputePool,
        segment: &Segment,
        tokens: &[u32],
        previous_row: Option<&[f32]>,
    ) -> Result<(), EngineError> {
        let (length, row_width) = (segment.activations.len(), self.get_row_width());
        ensure_argument!(
            length == tokens.len() * row_width && previous_row.is_none_or(|row| row.len() == row_width),
            "the segment has {length} activations; expected {} rows and a previous_row of row_width {row_width}",
            tokens.len()
        );
        let rows = segment.activations.chunks_exact(row_width);
        let mut previous_rows = previous_row.or(rows.clone().next()).into_iter().chain(rows);
        for (tokens, start_position) in tokens.chunks(MAX_ROWS).zip((segment.start_position..).step_by(MAX_ROWS)) {
            let pairs = tokens.iter().zip(&mut previous_rows);
            let inputs = pairs.map(|(&token, previous_row)| Input { token, previous_row, is_drafted: false });
            self.project_inputs(pool, &Vec::from_iter(inputs))?;
            let PredictionLayer { stage, cache, rows, .. } = require_layer(&mut self.prediction)?;
            let part = Segment {
                activations: &mut rows[..tokens.len() * row_width],
                start_position,
                page_table: segment.page_table,
                state: Default::default(),
            };
            stage.only_stores = true;
            self.workspaces[0].run_layer(pool, stage, 0, cache.get_layer(0), &mut [part])?;
        }
        Ok(())
    }

    /// Starts drafts after `row`, the last layer's output at `position`. They replace the earlier ones of `session`.
    pub fn start_drafts(
        &mut self,
        session: u32,
        row: &[f32],
        position: u32,
        page_table: &[u32],
    ) -> Result<DraftState, EngineError> {
        let (shared_count, row_width) = (self.layers.page_count, self.get_row_width());
        let (layer, full_count) = (require_layer(&mut self.prediction)?, ((position + 1) / PAGE_TOKENS) as usize);
        let own_pages = shared_count + session * DRAFT_PAGE_COUNT..shared_count + (session + 1) * DRAFT_PAGE_COUNT;
        let last_page = page_table.get((position / PAGE_TOKENS) as usize).copied().unwrap_or(u32::MAX);
        ensure_argument!(
            own_pages.end <= layer.stage.page_count && last_page < shared_count && row.len() == row_width,
            "session {session} has no pages for position {position}, or its row lacks row_width {row_width}"
        );
        layer.cache.copy_page(last_page as usize, own_pages.start as usize);
        let page_table = page_table[..full_count].iter().copied().chain(own_pages).collect();
        Ok(DraftState { row: row.to_vec(), position: position + 1, depth: 0, page_table })
    }

    /// Adds one of `tokens` to each of `states`: first the sampled token, and then each draft.
    pub fn advance_drafts(
        &mut self,
        pool: &mut ComputePool,
        states: &mut [&mut DraftState],
        tokens: &[u32],
    ) -> Result<(), EngineError> {
        let count = states.len();
        ensure_argument!(count == tokens.len() && count <= MAX_ROWS, "{count} states exceed {MAX_ROWS} or lack tokens");
        let pairs = tokens.iter().zip(&*states);
        let inputs =
            pairs.map(|(&token, state)| Input { token, previous_row: &state.row, is_drafted: state.depth > 0 });
        self.project_inputs(pool, &Vec::from_iter(inputs))?;
        let PredictionLayer { stage, cache, rows, .. } = require_layer(&mut self.prediction)?;
        let segments = states.iter_mut().zip(rows.chunks_exact(stage.config.get_row_width())).map(|(state, input)| {
            state.row.copy_from_slice(input);
            (state.position, state.depth) = (state.position + 1, state.depth + 1);
            Segment {
                activations: &mut state.row,
                start_position: state.position - 1,
                page_table: &state.page_table,
                state: Default::default(),
            }
        });
        stage.only_stores = false;
        self.workspaces[0].run_layer(pool, stage, 0, cache.get_layer(0), &mut Vec::from_iter(segments))
    }

    /// Like `compute_logits`, for the token that follows each of `states`, which have advanced at least once.
    pub fn compute_draft_logits(
        &mut self,
        pool: &mut ComputePool,
        states: &[&DraftState],
        receive_logits: impl FnMut(usize, &[f32]),
    ) -> Result<(), EngineError> {
        let (head, shard) = self.head.as_ref().ok_or(EngineError::MissingShard(ShardKey::Head))?;
        let PredictionLayer { weights, stage, .. } = require_layer(&mut self.prediction)?;
        let weights = (&shard.weights[..], weights.output_norm.get_values(&stage.layers[0].1.weights));
        let rows = Vec::from_iter(states.iter().map(|state| &state.row[..]));
        head.compute_logits(pool, &stage.config, weights, self.workspaces[0].open_arena(), &rows, receive_logits);
        Ok(())
    }

    /// Writes the layer's input for each of `inputs` to `PredictionLayer::rows`.
    fn project_inputs(&mut self, pool: &mut ComputePool, inputs: &[Input]) -> Result<(), EngineError> {
        let (head, head_shard) = self.head.as_ref().ok_or(EngineError::MissingShard(ShardKey::Head))?;
        let embedding = self.embedding.as_ref().ok_or(EngineError::MissingShard(ShardKey::Embedding))?;
        let PredictionLayer { weights, stage, rows, .. } = require_layer(&mut self.prediction)?;
        let (isa, bytes, row_width) = (pool.get_isa(), &stage.layers[0].1.weights[..], stage.config.get_row_width());
        let ModelConfig { hidden_size, norm_epsilon, .. } = stage.config;
        let rows = &mut rows[..inputs.len() * row_width];
        super::embed_rows(&stage.config, embedding, &Vec::from_iter(inputs.iter().map(|input| input.token)), rows)?;
        let final_norms = [head.norm.get_values(&head_shard.weights), weights.output_norm.get_values(bytes)];
        let (mut joined, mut projected) = weights.take_buffers(&mut self.workspaces[0].open_arena(), inputs.len());
        pool.map_rows(inputs.len(), &mut joined, |index, mut row| {
            let Input { previous_row, is_drafted, .. } = inputs[index];
            let ((embedded, state), token_row) = (row.values.split_at_mut(hidden_size), &rows[index * row_width..]);
            apply_rms_norm(
                isa,
                &token_row[..hidden_size],
                weights.embedding_norm.get_values(bytes),
                norm_epsilon,
                embedded,
            );
            apply_rms_norm(
                isa,
                &previous_row[..hidden_size],
                final_norms[usize::from(is_drafted)],
                norm_epsilon,
                state,
            );
            normalize_heads(isa, state, weights.state_norm.get_values(bytes), norm_epsilon);
            row.quantize_values(isa);
        });
        multiply_matrices(pool, bytes, &joined, [(&weights.projection, &mut projected)]);
        for (index, row) in rows.chunks_exact_mut(row_width).enumerate() {
            row[..hidden_size].copy_from_slice(projected.get_row(index));
        }
        Ok(())
    }
}
