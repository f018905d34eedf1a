//! A model's own prediction layer, which drafts tokens on the last stage. See `journal/prediction-layers.md`.
//!
//! Its key and value for a position depend only on the tokens up to that position, so they share the other layers' page
//! tables. Drafts write only to further pages, which belong to one session each. A layer with a sliding window or
//! with pools has two states for each session: one for the model's rows, and a copy for the drafts.

use super::StageModel;
use crate::arena::Arena;
use crate::error::ensure_argument;
use crate::head::HeadInput;
use crate::kv_cache::{KvCache, KvGeometry};
use crate::layer::Layer;
use crate::layer::streams::average_streams;
use crate::layout::{Matrix, ShardLayout, Vector};
use crate::product::{InputRows, multiply_matrices};
use crate::rows::Rows;
use crate::state_cache::StateCache;
use crate::workspace::{LayerPass, StageLayers};
use crate::{ComputePool, EngineError, LoadedShard, PageAccess, Segment};
use layerpool_kernels::{add_scaled, apply_rms_norm, normalize_heads};
use layerpool_model::{CacheKind, ModelConfig};
use layerpool_types::{
    DRAFT_PAGE_COUNT, INTERLEAVED_ROWS, MAX_TENTATIVE_ROWS, PAGE_TOKENS, ShardKey, StateAccess, StateCapacity,
};
use std::ops::Range;
use std::sync::Arc;

/// The first workspace of every model holds this many rows.
const MAX_ROWS: usize = INTERLEAVED_ROWS;

/// The tensors that an ordinary layer lacks.
pub(crate) struct PredictionWeights {
    embedding_norm: Vector,
    state_norm: Vector,
    /// Reads the embedding too, unless that has its own matrix.
    projection: Matrix,
    /// With several residual streams. Its output is added to each.
    embedding_projection: Option<Matrix>,
    head_input: HeadInput,
}

/// A session's sliding window. No snapshot has it, so it starts empty after a cached prefix.
#[derive(Clone, Default)]
struct Window {
    /// The layer counts positions from here, which RoPE permits.
    origin: u32,
    valid_starts: Range<u32>,
}

impl Window {
    /// Returns the origin, which follows the first of `positions` if those do not continue the window.
    fn add_positions(&mut self, positions: Range<u32>, has_previous_row: bool) -> u32 {
        let is_new_session = !has_previous_row && positions.start.is_multiple_of(PAGE_TOKENS);
        if is_new_session || !self.valid_starts.contains(&positions.start) {
            (self.origin, self.valid_starts.start) = (positions.start + 1, positions.start + 1);
        }
        self.valid_starts =
            self.valid_starts.start.max(positions.end.saturating_sub(MAX_TENTATIVE_ROWS))..positions.end + 1;
        self.origin
    }
}

pub(super) struct PredictionLayer {
    weights: PredictionWeights,
    stage: StageLayers,
    pub cache: KvCache,
    /// One for each session, or none if the layer has pages.
    windows: Vec<Window>,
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
    state_index: u32,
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
    /// The `config` of the other methods, and of the layer. That may have one residual stream where `model` has several.
    pub fn build_layer_config(model: &ModelConfig, layout: &ShardLayout) -> ModelConfig {
        let hyper_connections = layout.find_matrix("hc_attn_fn.weight").and(model.hyper_connections);
        ModelConfig { hyper_connections, ..model.clone() }
    }

    pub fn new(config: &ModelConfig, layout: &ShardLayout) -> Result<Self, EngineError> {
        Ok(Self {
            embedding_norm: layout.require_vector("nextn.enorm.weight")?,
            state_norm: layout.require_vector("nextn.hnorm.weight")?,
            projection: layout
                .require_matrix("nextn.eh_proj.weight")
                .or_else(|_| layout.require_matrix("nextn.h_proj.weight"))?,
            embedding_projection: layout.find_matrix("nextn.e_proj.weight"),
            head_input: HeadInput::new(config, layout, "nextn.shared_head_norm.weight")?,
        })
    }

    fn take_buffers<'a>(&self, arena: &mut Arena<'a>, row_count: usize) -> (InputRows<'a>, Rows<'a, f32>) {
        let input = InputRows::take_from_arena(arena, row_count, self.projection.shape.get_column_count());
        (input, arena.take_rows(row_count, self.state_norm.length))
    }

    /// Replaces the embeddings in `rows` with the layer's input streams. `matrix` is the `embedding_projection`.
    fn project_streams(
        &self,
        pool: &mut ComputePool,
        config: &ModelConfig,
        (bytes, matrix): (&[u8], &Matrix),
        arena: &mut Arena,
        inputs: &[Input],
        rows: &mut [f32],
    ) {
        let &ModelConfig { hidden_size, norm_epsilon, .. } = config;
        let (isa, row_width, stream_count) =
            (pool.get_isa(), config.get_row_width(), config.get_residual_width() / hidden_size);
        let locate_stream = |index: usize| index / stream_count * row_width + index % stream_count * hidden_size;
        let (mut embedded, mut projected) = self.take_buffers(&mut arena.open_scope(), inputs.len());
        pool.map_rows(inputs.len(), &mut embedded, |index, mut row| {
            let norm = self.embedding_norm.get_values(bytes);
            row.store_normalized(isa, &rows[index * row_width..][..hidden_size], norm, norm_epsilon);
        });
        multiply_matrices(pool, bytes, &embedded, [(matrix, &mut projected)]);
        let total_count = inputs.len() * stream_count;
        for index in 0..total_count {
            rows[locate_stream(index)..][..hidden_size].copy_from_slice(projected.get_row(index / stream_count));
        }
        // The streams have passed no final norm.
        let (mut streams, mut projected) = self.take_buffers(arena, total_count);
        pool.map_rows(total_count, &mut streams, |index, mut row| {
            let stream = &inputs[index / stream_count].previous_row[index % stream_count * hidden_size..];
            row.store_normalized(isa, &stream[..hidden_size], self.state_norm.get_values(bytes), norm_epsilon);
        });
        multiply_matrices(pool, bytes, &streams, [(&self.projection, &mut projected)]);
        for index in 0..total_count {
            add_scaled(isa, &mut rows[locate_stream(index)..][..hidden_size], projected.get_row(index), 1.0);
        }
    }

    pub fn count_arena_bytes(&self, config: &ModelConfig, layer: &Layer) -> Result<usize, EngineError> {
        let layer_bytes = layer.count_scratch_bytes(config, &KvGeometry::from_config(config)?, MAX_ROWS);
        let row_count = MAX_ROWS * config.get_residual_width() / config.hidden_size;
        Ok(layer_bytes.max(Arena::measure_bytes(|arena| self.take_buffers(arena, row_count))))
    }

    pub fn count_row_values(config: &ModelConfig) -> usize {
        MAX_ROWS * config.get_row_width()
    }
}

impl PredictionLayer {
    /// Applies the end of `access`, and returns the part for the stage's other layers.
    pub fn access_page<'a>(&mut self, page: u32, access: PageAccess<'a>) -> Result<PageAccess<'a>, EngineError> {
        let layer_bytes = self.cache.count_sections() * self.cache.geometry.count_section_bytes();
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
        let is_whole = self.head.as_ref().is_none_or(|(_, shard)| shard.layout.slices.share.is_whole());
        ensure_argument!(is_whole, "the stage has a share of the head; a prediction layer needs the whole head");
        let config = PredictionWeights::build_layer_config(&self.layers.config, &shard.layout);
        let (weights, layer) = (PredictionWeights::new(&config, &shard.layout)?, Layer::new(&config, &shard.layout)?);
        self.workspaces[0].reserve_arena(weights.count_arena_bytes(&config, &layer)?)?;
        let page_count = self.layers.page_count + DRAFT_PAGE_COUNT * session_count;
        let geometry = KvGeometry::from_config(&config)?;
        let mut cache = KvCache::new(geometry, &[(geometry, layer.cache_kind)], page_count as usize, false)?;
        let window_count = if matches!(layer.cache_kind, CacheKind::Windowed { .. }) { session_count } else { 0 };
        let (index, windows) = (config.layer_count as u32, vec![Window::default(); window_count as usize]);
        let capacity = StateCapacity { state_count: 2 * session_count, snapshot_count: windows.is_empty().into() };
        cache.states = StateCache::new(&config, [Some(index)].into_iter(), capacity)?;
        let rows = vec![0.0; PredictionWeights::count_row_values(&config)];
        let stage = StageLayers { config, layers: vec![(layer, shard)], page_count, only_stores: false };
        self.prediction = Some(PredictionLayer { weights, stage, cache, windows, rows });
        Ok(self)
    }

    /// Stores the prediction layer's keys and values for `segment`, which has passed the model's last layer and has a
    /// row for each of `tokens`. `previous_row` is the row before those. Without it, the first row stands in for it.
    /// The segment's `state_index` is the session.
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
        let (rows, start, session) =
            (segment.activations.chunks_exact(row_width), segment.start_position, segment.state.state_index);
        let window = require_layer(&mut self.prediction)?.windows.get_mut(session as usize);
        // No pool crosses a page boundary, so without a window an empty snapshot continues any cached prefix. It also
        // invalidates the earlier positions, at which drafts may still start, so only a session's first rows use it.
        let mut source_snapshot = (window.is_none() && previous_row.is_none()).then_some(0);
        let origin =
            window.map_or(0, |window| window.add_positions(start..start + tokens.len() as u32, previous_row.is_some()));
        let skipped_count = origin.saturating_sub(start) as usize;
        let mut previous_rows = previous_row.or(rows.clone().next()).into_iter().chain(rows).skip(skipped_count);
        let chunks = tokens.get(skipped_count..).unwrap_or_default().chunks(MAX_ROWS);
        for (tokens, start_position) in chunks.zip((start.saturating_sub(origin)..).step_by(MAX_ROWS)) {
            let pairs = tokens.iter().zip(&mut previous_rows);
            let inputs = pairs.map(|(&token, previous_row)| Input { token, previous_row, is_drafted: false });
            self.project_inputs(pool, &Vec::from_iter(inputs))?;
            let PredictionLayer { stage, cache, rows, .. } = require_layer(&mut self.prediction)?;
            let part = Segment {
                activations: &mut rows[..tokens.len() * stage.config.get_row_width()],
                start_position,
                page_table: segment.page_table,
                state: StateAccess {
                    state_index: 2 * session,
                    tentative_count: MAX_TENTATIVE_ROWS,
                    source_snapshot: source_snapshot.take(),
                    ..Default::default()
                },
            };
            stage.only_stores = true;
            self.workspaces[0].run_layer(pool, stage, (0, cache.get_layer(0)), &mut [part], LayerPass::Whole)?;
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
        let (mut position, state_index) = (position + 1, 2 * session + 1);
        if let Some(Window { origin, valid_starts }) = layer.windows.get(session as usize) {
            ensure_argument!(
                valid_starts.contains(&position),
                "drafts start at position {position}; expected {valid_starts:?}"
            );
            position -= origin;
        }
        layer.cache.states.copy_state(2 * session, state_index);
        Ok(DraftState { row: row.to_vec(), position, depth: 0, page_table, state_index })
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
            input.clone_into(&mut state.row);
            (state.position, state.depth) = (state.position + 1, state.depth + 1);
            Segment {
                activations: &mut state.row,
                start_position: state.position - 1,
                page_table: &state.page_table,
                state: StateAccess { state_index: state.state_index, ..Default::default() },
            }
        });
        stage.only_stores = false;
        self.workspaces[0].run_layer(
            pool,
            stage,
            (0, cache.get_layer(0)),
            &mut Vec::from_iter(segments),
            LayerPass::Whole,
        )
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
        let weights = (&shard.weights[..], &weights.head_input, &stage.layers[0].1.weights[..]);
        let rows = Vec::from_iter(states.iter().map(|state| &state.row[..]));
        head.compute_logits(
            pool,
            (&stage.config, 0..stage.config.vocabulary_size),
            weights,
            self.workspaces[0].open_arena(),
            &rows,
            receive_logits,
        );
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
        if let Some(matrix) = &weights.embedding_projection {
            weights.project_streams(
                pool,
                &stage.config,
                (bytes, matrix),
                &mut self.workspaces[0].open_arena(),
                inputs,
                rows,
            );
            return Ok(());
        }
        let final_norms = [head.input.norm.get_values(&head_shard.weights), weights.head_input.norm.get_values(bytes)];
        let stream_counts = [self.layers.config.get_residual_width() / hidden_size, 1];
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
            average_streams(isa, previous_row, stream_counts[usize::from(is_drafted)], state);
            normalize_heads(isa, state, final_norms[usize::from(is_drafted)], norm_epsilon);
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
