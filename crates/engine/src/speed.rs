//! Times this machine on the real kernels and the real division of work.

use crate::arena::{Arena, allocate_buffer, reserve_buffer};
use crate::batch::Span;
use crate::kv_cache::{KvCache, KvGeometry};
use crate::layer::attention::Attention;
use crate::layer::attention_plan::AttentionPlan;
use crate::layout::Matrix;
use crate::product::{InputRows, multiply_matrices};
use crate::rows::Rows;
use crate::{ComputePool, EngineError};
use layerpool_kernels::{GROUP_ROWS, KvShape, MatrixShape, PAGE_POSITIONS, TensorType};
use layerpool_types::ComputeSpeed;
use std::time::Instant;

/// Several times a large last-level cache. A node with less memory than this serves from that cache too.
const MAX_MEMORY_BYTES: usize = 512 << 20;
const MIN_MEMORY_BYTES: usize = 128 << 10;

const SAMPLE_COUNT: usize = 5;

/// The parallel phases of a layer: projections, attention, output, router, gate and up, down.
const PHASES_PER_LAYER: f64 = 6.0;

/// Uses about `memory_limit_bytes` (from 128 KiB to 512 MiB), and time in proportion: under a second at the most.
pub fn measure_speed(pool: &mut ComputePool, memory_limit_bytes: u64) -> Result<ComputeSpeed, EngineError> {
    let memory_bytes = memory_limit_bytes.clamp(MIN_MEMORY_BYTES as u64, MAX_MEMORY_BYTES as u64) as usize;
    let mut matrices = Matrices::new(pool, memory_bytes / 4 * 3)?;
    let (group_count, group_bytes) = (matrices.group_count, matrices.group_shape.get_group_bytes());
    let read_seconds = matrices.time_products(pool, 1, group_count, 1)?;
    let read_bytes_per_second = (group_count * group_bytes) as f64 / read_seconds;

    let phase_group_count = group_count.min(8 * pool.get_thread_count());
    let phase_count = (group_count / phase_group_count).min(256);
    let phase_seconds = matrices.time_products(pool, 1, phase_group_count, phase_count)?;
    let phase_overhead = phase_seconds - (phase_group_count * group_bytes) as f64 / read_bytes_per_second;

    let (row_count, batch_group_count) =
        ((memory_bytes >> 16).clamp(8, 128), (group_count / 64).max(phase_group_count));
    let batch_operations = 2 * row_count * batch_group_count * GROUP_ROWS * matrices.group_shape.get_column_count();
    let batch_seconds = matrices.time_products(pool, row_count, batch_group_count, 1)?;
    drop(matrices);
    Ok(ComputeSpeed {
        read_bytes_per_second: read_bytes_per_second as u64,
        matrix_operations_per_second: (batch_operations as f64 / batch_seconds) as u64,
        attention_operations_per_second: measure_attention(pool, memory_bytes)? as u64,
        layer_overhead_nanoseconds: (PHASES_PER_LAYER * phase_overhead.max(0.0) * 1e9) as u64,
    })
}

/// The median duration of `function`, in seconds.
fn time_median(mut function: impl FnMut()) -> f64 {
    let mut durations = [(); SAMPLE_COUNT].map(|()| {
        let start_time = Instant::now();
        function();
        start_time.elapsed()
    });
    durations.sort();
    durations[SAMPLE_COUNT / 2].as_secs_f64().max(1e-9)
}

/// Q8_0 weights that are read cyclically, so that each product finds them as cold as a model's.
struct Matrices {
    weights: layerpool_platform::HugePageBuffer,
    group_shape: MatrixShape,
    group_count: usize,
    next_group: usize,
}

impl Matrices {
    fn new(pool: &ComputePool, byte_count: usize) -> Result<Self, EngineError> {
        let group_shape = MatrixShape::new(TensorType::Q8_0, GROUP_ROWS, 1024)?;
        let group_bytes = group_shape.get_group_bytes();
        let group_count = byte_count / group_bytes;
        let mut weights = allocate_buffer(group_count * group_bytes)?;
        // The byte 0x20 gives ordinary codes and scales.
        let source = vec![0x20; GROUP_ROWS * group_shape.get_source_row_bytes()];
        weights.chunks_exact_mut(group_bytes).for_each(|group| group_shape.pack_group(pool.get_isa(), &source, group));
        Ok(Self { weights, group_shape, group_count, next_group: 0 })
    }

    /// The seconds that one of `phase_count` consecutive products of `group_count` groups takes.
    fn time_products(
        &mut self,
        pool: &mut ComputePool,
        row_count: usize,
        group_count: usize,
        phase_count: usize,
    ) -> Result<f64, EngineError> {
        let shape = MatrixShape::new(TensorType::Q8_0, group_count * GROUP_ROWS, self.group_shape.get_column_count())?;
        let mut scratch = reserve_buffer(Arena::measure_bytes(|arena| take_operands(arena, &shape, row_count)))?;
        let (mut input, mut output) = take_operands(&mut Arena::new(&mut scratch), &shape, row_count);
        input.values.as_mut_slice().fill(1.0);
        let seconds = time_median(|| {
            for _ in 0..phase_count {
                if self.next_group + group_count > self.group_count {
                    self.next_group = 0;
                }
                let matrix = Matrix::new(self.next_group * self.group_shape.get_group_bytes(), shape, 1);
                self.next_group += group_count;
                input.quantize_rows(pool);
                multiply_matrices(pool, &self.weights, input.select_all(), [(&matrix, &mut output)]);
            }
        });
        Ok(seconds / phase_count as f64)
    }
}

fn take_operands<'a>(arena: &mut Arena<'a>, shape: &MatrixShape, row_count: usize) -> (InputRows<'a>, Rows<'a, f32>) {
    (InputRows::take(arena, row_count, shape.get_column_count()), arena.take_rows(row_count, shape.get_row_count()))
}

/// Operations per second for one row of 12 heads that share a KV head.
fn measure_attention(pool: &mut ComputePool, memory_bytes: usize) -> Result<f64, EngineError> {
    const WIDTH: usize = 64;
    const HEAD_COUNT: usize = 12;
    let shape = KvShape::new(WIDTH, WIDTH)?;
    let geometry =
        KvGeometry { shape, key_width: WIDTH, value_width: WIDTH, kv_head_count: 1, heads_per_kv_head: HEAD_COUNT };
    let page_count = (memory_bytes / 2 / shape.get_page_bytes()).min(64);
    let position_count = page_count * PAGE_POSITIONS;
    let mut cache = KvCache::new(geometry, 1, page_count)?;
    let page_table: Vec<u32> = (0..page_count as u32).collect();
    let span = Span { first_row: 0, row_count: 1, start_position: position_count - 1, page_table: &page_table };
    let mut plan = AttentionPlan::new(geometry);
    plan.add_spans([span].into_iter(), pool.get_thread_count(), usize::MAX);
    let mut scratch = reserve_buffer((plan.partial_length + 3 * HEAD_COUNT * WIDTH) * size_of::<f32>())?;
    let mut arena = Arena::new(&mut scratch);
    let (queries, mut output) = (arena.take_rows(1, HEAD_COUNT * WIDTH), arena.take_rows(1, HEAD_COUNT * WIDTH));
    let partials = arena.take_rows(1, plan.partial_length);
    let attention = Attention {
        plan: &plan,
        cache: &cache.get_layer(0),
        scale: 1.0,
        queries: &queries,
        output: &mut output,
        partials,
    };
    let seconds = time_median(|| attention.run_tasks(pool));
    Ok((4 * HEAD_COUNT * WIDTH * position_count) as f64 / seconds)
}
