//! Hyper-connections, which weight and mix several residual streams. See [`HyperConnectionConfig`].

use super::{BlockInput, LayerContext};
use crate::arena::Arena;
use crate::layout::{Matrix, ShardLayout, Vector};
use crate::product::{InputRow, InputRows, StackProduct, multiply_stack};
use crate::rows::Rows;
use crate::{ComputePool, EngineError};
use arrayvec::ArrayVec;
use layerpool_kernels::{
    GROUP_ROWS, Isa, MatrixInput, MatrixShape, add_scaled_integers, apply_softmax, compute_rms_factor, compute_sigmoid,
    sum_scaled,
};
use layerpool_model::{HyperConnectionConfig, MAX_STREAM_COUNT, ModelConfig};

const MAX_WEIGHT_COUNT: usize = (2 + MAX_STREAM_COUNT) * MAX_STREAM_COUNT;
const _: () = assert!(MAX_WEIGHT_COUNT <= GROUP_ROWS);

const TASK_ROWS: usize = 12;

/// The hyper-connections of one block, or of the output head.
pub(crate) struct StreamMixer {
    config: HyperConnectionConfig,
    norm_epsilon: f32,
    /// One matrix for each stream's columns. The outputs are too few for threads to divide.
    pub projections: Matrix,
    biases: Vector,
    scales: Vector,
}

pub(crate) struct MixerBuffers<'a> {
    /// A copy of the streams.
    streams: InputRows<'a>,
    /// The outputs of each stream's matrix.
    products: Rows<'a, f32>,
    sums: Rows<'a, f32>,
}

impl StreamMixer {
    /// `None` if the shard has no tensors that start with `stem`.
    pub fn new(model: &ModelConfig, layout: &ShardLayout, stem: &str) -> Result<Option<Self>, EngineError> {
        let Some((config, matrix)) = model.hyper_connections.zip(layout.find_matrix(&format!("{stem}_fn.weight")))
        else {
            return Ok(None);
        };
        let shape = MatrixShape::new(matrix.shape.get_tensor_type(), matrix.shape.get_row_count(), model.hidden_size)?;
        Ok(Some(Self {
            config,
            norm_epsilon: model.norm_epsilon,
            projections: Matrix::new(matrix.offset, shape, config.stream_count),
            biases: layout.require_vector(&format!("{stem}_base.weight"))?,
            scales: layout.require_vector(&format!("{stem}_scale.weight"))?,
        }))
    }

    pub fn take_buffers<'a>(&self, arena: &mut Arena<'a>, row_count: usize) -> MixerBuffers<'a> {
        let Matrix { shape, count: stream_count, .. } = self.projections;
        MixerBuffers {
            streams: InputRows::take_unpadded(arena, row_count, stream_count * shape.get_column_count()),
            products: arena.take_rows(row_count, stream_count * shape.get_row_count()),
            sums: arena.take_rows(row_count, shape.get_column_count()),
        }
    }

    /// Mixes the streams of the batch. Writes the block's `input`, which is normalized with `norm`.
    pub(super) fn prepare_block(
        &self,
        context: &mut LayerContext,
        mut arena: Arena,
        norm: Vector,
        input: &mut BlockInput,
    ) {
        let BlockInput { normalized, gains } = input;
        let (isa, weights, row_count) = (context.pool.get_isa(), context.weights, gains.get_row_count());
        let MixerBuffers { mut streams, mut products, mut sums } = self.take_buffers(&mut arena, row_count);
        context.pool.map_rows(row_count, (context.batch.get_residuals(), &mut streams), |_, (residual, copy)| {
            self.copy_streams(isa, residual, copy);
        });
        self.project_streams(context.pool, weights, &streams, &mut products);
        let rows = (context.batch.get_residuals(), (&mut sums, normalized), gains);
        context.pool.map_rows(row_count, rows, |row, (residual, (sum, mut input), gains)| {
            let (streams, count) = (streams.values.get_row(row), self.config.stream_count);
            let mut logits = self.sum_streams(isa, weights, streams, products.get_row(row), sum);
            input.store_normalized(isa, sum, norm.get_values(weights), self.norm_epsilon);
            gains.iter_mut().zip(&logits[count..]).for_each(|(gain, &logit)| *gain = 2.0 * compute_sigmoid(logit));
            let mixture = &mut logits[2 * count..][..count * count];
            self.balance_mixture(isa, mixture);
            for (index, stream) in residual.chunks_exact_mut(sum.len()).enumerate() {
                sum_weighted(isa, streams, mixture[index..].iter().step_by(count).copied(), stream);
            }
        });
    }

    /// Returns the weighted sum of the streams that start each of `rows`.
    pub fn sum_rows<'a>(
        &self,
        pool: &mut ComputePool,
        weights: &[u8],
        arena: &mut Arena<'a>,
        rows: &[&[f32]],
    ) -> Rows<'a, f32> {
        let (isa, MixerBuffers { mut streams, mut products, mut sums }) =
            (pool.get_isa(), self.take_buffers(arena, rows.len()));
        pool.map_rows(rows.len(), &mut streams, |row, copy| self.copy_streams(isa, rows[row], copy));
        self.project_streams(pool, weights, &streams, &mut products);
        pool.map_rows(rows.len(), &mut sums, |row, sum| {
            self.sum_streams(isa, weights, streams.values.get_row(row), products.get_row(row), sum);
        });
        sums
    }

    fn copy_streams(&self, isa: Isa, row: &[f32], mut copy: InputRow) {
        copy.values.copy_from_slice(&row[..copy.values.len()]);
        if self.projections.shape.get_tensor_type().is_quantized() {
            copy.quantize_values(isa);
        }
    }

    fn project_streams(&self, pool: &mut ComputePool, weights: &[u8], streams: &InputRows, products: &mut Rows<f32>) {
        let (stream_count, row_count) = (self.config.stream_count, products.get_row_count());
        let (part_count, block_stride) = (row_count.div_ceil(TASK_ROWS), streams.blocks.get_width() / stream_count);
        let stream_rows: [[u32; TASK_ROWS]; MAX_STREAM_COUNT] =
            std::array::from_fn(|stream| std::array::from_fn(|row| (row * stream_count + stream) as u32));
        let get_product = |index| {
            let (stream, first_row): (usize, usize) = (index / part_count, index % part_count * TASK_ROWS);
            let rows = first_row..row_count.min(first_row + TASK_ROWS);
            let row_indices = Some(&stream_rows[stream][..rows.len()]);
            let input = MatrixInput { row_indices, block_stride, ..streams.select_range(rows) };
            let first_column = stream * self.projections.shape.get_row_count();
            StackProduct { matrix_index: stream, input, first_row, first_column }
        };
        // SAFETY: each product writes its own rows of its stream's columns.
        unsafe { multiply_stack(pool, weights, &self.projections, products, stream_count * part_count, get_product) };
    }

    /// Weights one row's `streams` by the first set of weights. Returns the logits of all sets.
    fn sum_streams(
        &self,
        isa: Isa,
        weights: &[u8],
        streams: &[f32],
        products: &[f32],
        sum: &mut [f32],
    ) -> [f32; MAX_WEIGHT_COUNT] {
        let [biases, scales] = [self.biases, self.scales].map(|vector| vector.get_values(weights));
        let (norm_factor, mut logits) = (compute_rms_factor(isa, streams, self.norm_epsilon), [0.0; MAX_WEIGHT_COUNT]);
        for (index, (logit, bias)) in logits.iter_mut().zip(biases).enumerate() {
            let product: f32 = products[index..].iter().step_by(biases.len()).sum();
            *logit = product * norm_factor * scales[(index / self.config.stream_count).min(2)] + bias;
        }
        sum_weighted(isa, streams, logits.iter().map(|&logit| compute_sigmoid(logit) + self.config.epsilon), sum);
        logits
    }

    /// Converts logits, with one row for each source stream, to weights whose rows and columns each sum to one.
    fn balance_mixture(&self, isa: Isa, mixture: &mut [f32]) {
        let HyperConnectionConfig { stream_count, iteration_count, epsilon } = self.config;
        mixture.chunks_exact_mut(stream_count).for_each(|row| apply_softmax(isa, row));
        mixture.iter_mut().for_each(|weight| *weight += epsilon);
        // The softmax was the first step.
        for step in 1..2 * iteration_count {
            let (line_stride, stride) = if step % 2 == 0 { (stream_count, 1) } else { (1, stream_count) };
            for line in 0..stream_count {
                let indexes = (0..stream_count).map(|index| line * line_stride + index * stride);
                let divisor = indexes.clone().map(|index| mixture[index]).sum::<f32>() + epsilon;
                indexes.for_each(|index| mixture[index] /= divisor);
            }
        }
    }
}

/// `row` starts with `stream_count` vectors of the length of `mean`.
pub(crate) fn average_streams(isa: Isa, row: &[f32], stream_count: usize, mean: &mut [f32]) {
    sum_weighted(isa, row, std::iter::repeat_n(1.0 / stream_count as f32, stream_count), mean);
}

/// `streams` has one vector of the length of `sum` for each weight that is used.
fn sum_weighted(isa: Isa, streams: &[f32], weights: impl Iterator<Item = f32>, sum: &mut [f32]) {
    let weights = ArrayVec::<f32, MAX_STREAM_COUNT>::from_iter(weights.take(streams.len() / sum.len()));
    sum_scaled(isa, sum, streams, &weights);
}

/// Adds a block's `sums` of `unit` to each residual stream. A single stream has no `gains`.
pub(crate) fn add_sums(isa: Isa, streams: &mut [f32], gains: &[f32], sums: &[i64], unit: f32) {
    if unit.is_nan() {
        return streams.fill(f32::NAN);
    }
    for (stream, gain) in streams.chunks_exact_mut(sums.len()).zip(gains.iter().chain([&1.0])) {
        add_scaled_integers(isa, stream, sums, gain * unit);
    }
}
