//! The bidirectional transformer of vision towers and text encoders.
//!
//! A pass takes seconds, so it runs in steps of a few milliseconds, between which the caller runs decode rows. A step is
//! one phase of one block of rows. Only the residual stream and one layer's keys and values outlast it.

mod attention;
mod layer;
mod operations;
pub(crate) mod text;
pub(crate) mod vision;

use crate::arena::Arena;
use crate::layout::ShardLayout;
use crate::rows::Rows;
use crate::{ComputePool, EngineError, LoadedShard};
use attention::{HeadMatrices, Sequence};
use layer::{EncoderLayer, LAYER_PHASES};
use layerpool_kernels::Isa;
use layerpool_model::EncoderConfig;
use layerpool_platform::HugePageBuffer;
use std::ops::Range;
use std::sync::Arc;

/// A multiple of the kernels' tile of rows, and of the patches of a token.
const ROWS_PER_THREAD: usize = 48;
const MAX_STEP_ROWS: usize = 8 * ROWS_PER_THREAD;

/// The locations of an encoder's layers in its shard.
pub(crate) struct Encoder {
    config: EncoderConfig,
    layers: Vec<EncoderLayer>,
    /// Of one pass, with each sequence rounded up to whole groups.
    max_row_count: usize,
}

impl Encoder {
    fn new(
        config: EncoderConfig,
        layout: &ShardLayout,
        prefix: &str,
        max_row_count: usize,
    ) -> Result<Self, EngineError> {
        let layers = (0..config.layer_count).map(|index| EncoderLayer::new(layout, &format!("{prefix}blk.{index}")));
        let max_row_count = attention::pad_length(max_row_count);
        Ok(Self { config, layers: layers.collect::<Result<_, _>>()?, max_row_count })
    }

    fn take_pass_buffers<'a>(&self, arena: &mut Arena<'a>) -> (Rows<'a, f32>, HeadMatrices<'a>) {
        (arena.take_rows(self.max_row_count, self.config.hidden_size), HeadMatrices::take_from_arena(arena, self))
    }

    /// `count_input_bytes` measures the scratch memory of an [`EncoderInput`] for a number of rows.
    fn count_workspace_bytes(&self, count_input_bytes: impl FnOnce(usize) -> usize) -> usize {
        let row_count = MAX_STEP_ROWS.min(self.max_row_count);
        Arena::measure_bytes(|arena| self.take_pass_buffers(arena))
            + layer::count_scratch_bytes(self, row_count).max(count_input_bytes(row_count))
    }
}

/// What precedes and follows the layers.
trait EncoderInput: Send + Sync {
    fn get_encoder(&self) -> &Encoder;

    /// Sets `step.residuals`.
    fn embed_rows(&self, step: &mut Step);

    /// Applies the position of `row` to its queries or keys.
    fn rotate_heads(&self, _isa: Isa, _row: usize, _heads: &mut [f32]) {}

    /// Called for ascending rows.
    fn finish_rows(&self, step: &mut Step, output: &mut [f32]);
}

struct Step<'a> {
    pool: &'a mut ComputePool,
    weights: &'a [u8],
    input: &'a dyn EncoderInput,
    sequences: &'a [Sequence],
    rows: Range<usize>,
    /// Those of `rows`.
    residuals: Rows<'a, f32>,
    head_matrices: HeadMatrices<'a>,
    arena: Arena<'a>,
}

/// One batch on its way through an encoder.
pub struct EncoderPass {
    shard: Arc<LoadedShard>,
    input: Box<dyn EncoderInput>,
    sequences: Vec<Sequence>,
    /// The shard's, from the first step on.
    workspace: Option<HugePageBuffer>,
    phase_index: usize,
    next_row: usize,
    output: Vec<f32>,
}

impl EncoderPass {
    fn new(shard: Arc<LoadedShard>, input: Box<dyn EncoderInput>, lengths: &[usize], output_length: usize) -> Self {
        let (sequences, output) = (attention::list_sequences(lengths), vec![0.0; output_length]);
        Self { shard, input, sequences, workspace: None, phase_index: 0, next_row: 0, output }
    }

    pub fn has_same_shard(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.shard, &other.shard)
    }

    /// Returns the output after the last step. Does nothing until earlier passes of the same shard are dropped.
    pub fn run_step(&mut self, pool: &mut ComputePool) -> Option<Vec<f32>> {
        self.workspace = self.workspace.take().or_else(|| self.shard.encoder_workspace.lock().take());
        let (encoder, mut arena) = (self.input.get_encoder(), Arena::new(self.workspace.as_mut()?));
        let row_count = self.sequences.last().map_or(0, |sequence| sequence.rows.end);
        let step_rows = MAX_STEP_ROWS.min(ROWS_PER_THREAD * pool.get_phase_thread_count());
        let rows = self.next_row..row_count.min(self.next_row + step_rows);
        let ((mut residuals, head_matrices), width) =
            (encoder.take_pass_buffers(&mut arena), encoder.config.hidden_size);
        let step = &mut Step {
            pool,
            weights: &self.shard.weights,
            input: &*self.input,
            sequences: &self.sequences,
            residuals: Rows::new(
                &mut residuals.as_mut_slice()[rows.start * width..rows.end * width],
                rows.len(),
                width,
            ),
            rows,
            head_matrices,
            arena,
        };
        let last_phase_index = 1 + encoder.layers.len() * LAYER_PHASES.len();
        match self.phase_index.checked_sub(1) {
            None => self.input.embed_rows(step),
            _ if self.phase_index == last_phase_index => self.input.finish_rows(step, &mut self.output),
            Some(index) => LAYER_PHASES[index % LAYER_PHASES.len()](&encoder.layers[index / LAYER_PHASES.len()], step),
        }
        self.next_row = step.rows.end % row_count;
        self.phase_index += usize::from(self.next_row == 0);
        (self.phase_index > last_phase_index).then(|| std::mem::take(&mut self.output))
    }

    pub fn run_all_steps(mut self, pool: &mut ComputePool) -> Vec<f32> {
        loop {
            if let Some(output) = self.run_step(pool) {
                return output;
            }
        }
    }
}

impl Drop for EncoderPass {
    fn drop(&mut self) {
        if self.workspace.is_some() {
            *self.shard.encoder_workspace.lock() = self.workspace.take();
        }
    }
}
