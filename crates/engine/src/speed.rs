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
use layerpool_kernels::samples::{SampleGenerator, pack_matrix};
use layerpool_kernels::{GROUP_ROWS, KvShape, MatrixShape, PAGE_POSITIONS, TensorType};
use layerpool_platform::HugePageBuffer;
use layerpool_types::ComputeSpeed;
use std::time::{Duration, Instant};

/// Several times a large last-level cache. A node with less memory than this serves from that cache too.
const MAX_MEMORY_BYTES: usize = 512 << 20;
const MIN_MEMORY_BYTES: usize = 256 << 10;

/// Each round times everything once, so that a burst of other load affects a minority of each quantity's samples.
const MIN_ROUND_COUNT: usize = 3;
const MAX_DURATION: Duration = Duration::from_secs(1);

const COLUMN_COUNT: usize = 1024;
const HEAD_WIDTH: usize = 64;
const HEAD_COUNT: usize = 12;

/// The phases of a layer: projections, attention, its merge, output, router, gate and up, down.
const PHASES_PER_LAYER: usize = 7;

/// Uses about `memory_limit_bytes` (from 256 KiB to 512 MiB), and time in proportion, up to about a second.
pub fn measure_speed(pool: &mut ComputePool, memory_limit_bytes: u64) -> Result<ComputeSpeed, EngineError> {
    let memory_bytes = memory_limit_bytes.clamp(MIN_MEMORY_BYTES as u64, MAX_MEMORY_BYTES as u64) as usize;
    let mut weights = Weights::new(pool, memory_bytes / 2)?;
    let row_count = (memory_bytes >> 16).min(128);
    let phase_group_count = weights.group_count.min(pool.get_thread_count());
    let mut stream = Product::new(1, weights.group_count.div_ceil(4))?;
    let mut batch = Product::new(row_count, (weights.group_count / 64).max(phase_group_count))?;
    let mut phase = Product::new(1, phase_group_count)?;
    let mut prompt = Prompt::new(row_count, (memory_bytes >> 13).min(2048))?;

    let duration = MAX_DURATION.mul_f64(memory_bytes as f64 / MAX_MEMORY_BYTES as f64);
    let (start_time, mut rounds) = (Instant::now(), Vec::new());
    while rounds.len() < MIN_ROUND_COUNT || start_time.elapsed() < duration {
        let stream_seconds = stream.time_products(pool, weights.take_cold_groups(&stream.shape), 1);
        let batch_seconds = batch.time_products(pool, weights.take_cold_groups(&batch.shape), 1);
        // With one cached task per thread, what remains is synchronization and the serial step.
        phase.time_products(pool, &weights.memory, 1);
        let layer_seconds = phase.time_products(pool, &weights.memory, PHASES_PER_LAYER);
        rounds.push([stream_seconds, batch_seconds, layer_seconds, prompt.time_attention(pool)]);
    }
    let [stream_seconds, batch_seconds, layer_seconds, attention_seconds] = std::array::from_fn(|index| {
        rounds.sort_by(|left, right| left[index].total_cmp(&right[index]));
        rounds[rounds.len() / 2][index].max(1e-9)
    });
    let batch_operations = 2 * row_count * batch.shape.get_row_count() * COLUMN_COUNT;
    let attention_operations = 4 * HEAD_COUNT * HEAD_WIDTH * row_count * (prompt.position_count - row_count / 2);
    Ok(ComputeSpeed {
        read_bytes_per_second: (stream.shape.get_packed_bytes() as f64 / stream_seconds) as u64,
        matrix_operations_per_second: (batch_operations as f64 / batch_seconds) as u64,
        attention_operations_per_second: (attention_operations as f64 / attention_seconds) as u64,
        layer_overhead_nanoseconds: (layer_seconds * 1e9) as u64,
    })
}

/// Packed Q8_0 groups that are read cyclically, so that each product finds them as cold as a model's.
struct Weights {
    memory: HugePageBuffer,
    group_count: usize,
    next_offset: usize,
}

impl Weights {
    fn new(pool: &ComputePool, byte_count: usize) -> Result<Self, EngineError> {
        let shape = MatrixShape::new(TensorType::Q8_0, GROUP_ROWS, COLUMN_COUNT)?;
        let group = pack_matrix(pool.get_isa(), &shape, &SampleGenerator::new(0).generate_source_rows(&shape));
        let group_count = byte_count / group.len();
        let mut memory = allocate_buffer(group_count * group.len())?;
        memory.chunks_exact_mut(group.len()).for_each(|destination| destination.copy_from_slice(&group));
        Ok(Self { memory, group_count, next_offset: 0 })
    }

    fn take_cold_groups(&mut self, shape: &MatrixShape) -> &[u8] {
        let byte_count = shape.get_packed_bytes();
        let offset = if self.next_offset + byte_count <= self.memory.len() { self.next_offset } else { 0 };
        self.next_offset = offset + byte_count;
        &self.memory[offset..self.next_offset]
    }
}

/// The input and output of a matrix product.
struct Product {
    shape: MatrixShape,
    row_count: usize,
    scratch: HugePageBuffer,
}

impl Product {
    fn new(row_count: usize, group_count: usize) -> Result<Self, EngineError> {
        let shape = MatrixShape::new(TensorType::Q8_0, group_count * GROUP_ROWS, COLUMN_COUNT)?;
        let mut scratch = reserve_buffer(Arena::measure_bytes(|arena| take_operands(arena, &shape, row_count)))?;
        take_operands(&mut Arena::new(&mut scratch), &shape, row_count).0.values.as_mut_slice().fill(1.0);
        Ok(Self { shape, row_count, scratch })
    }

    /// The seconds for `repeat_count` times quantizing the input and multiplying it.
    fn time_products(&mut self, pool: &mut ComputePool, weights: &[u8], repeat_count: usize) -> f64 {
        let (mut input, mut output) = take_operands(&mut Arena::new(&mut self.scratch), &self.shape, self.row_count);
        let start_time = Instant::now();
        for _ in 0..repeat_count {
            input.quantize_rows(pool);
            multiply_matrices(pool, weights, &input, [(&Matrix::new(0, self.shape, 1), &mut output)]);
        }
        start_time.elapsed().as_secs_f64()
    }
}

fn take_operands<'a>(arena: &mut Arena<'a>, shape: &MatrixShape, row_count: usize) -> (InputRows<'a>, Rows<'a, f32>) {
    (
        InputRows::take_from_arena(arena, row_count, shape.get_column_count()),
        arena.take_rows(row_count, shape.get_row_count()),
    )
}

/// The last rows of a prompt, whose heads share one KV head.
struct Prompt {
    row_count: usize,
    position_count: usize,
    cache: KvCache,
    page_table: Vec<u32>,
    queries: Vec<f32>,
    output: Vec<f32>,
}

impl Prompt {
    fn new(row_count: usize, position_count: usize) -> Result<Self, EngineError> {
        let geometry = KvGeometry {
            shape: KvShape::new(HEAD_WIDTH, HEAD_WIDTH)?,
            key_width: HEAD_WIDTH,
            value_width: HEAD_WIDTH,
            kv_head_count: 1,
            heads_per_kv_head: HEAD_COUNT,
        };
        let page_count = position_count.div_ceil(PAGE_POSITIONS);
        let queries = SampleGenerator::new(0).generate_values(row_count * HEAD_COUNT * HEAD_WIDTH, 1.0);
        let (cache, page_table) = (KvCache::new(geometry, 1, page_count)?, (0..page_count as u32).collect());
        Ok(Self { row_count, position_count, cache, page_table, output: queries.clone(), queries })
    }

    fn time_attention(&mut self, pool: &mut ComputePool) -> f64 {
        let (row_count, start_position) = (self.row_count, self.position_count - self.row_count);
        let span = Span { first_row: 0, row_count, start_position, page_table: &self.page_table };
        let mut plan = AttentionPlan::new(self.cache.geometry);
        plan.add_spans([span].into_iter(), pool.get_thread_count(), 0);
        let attention = Attention {
            plan: &plan,
            cache: &self.cache.get_layer(0),
            scale: 1.0,
            queries: &Rows::new(&mut self.queries, row_count, HEAD_COUNT * HEAD_WIDTH),
            output: &mut Rows::new(&mut self.output, row_count, HEAD_COUNT * HEAD_WIDTH),
            partials: Rows::new(&mut [], 1, 0),
        };
        let start_time = Instant::now();
        attention.run_tasks(pool);
        start_time.elapsed().as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_kernels::Isa;

    #[test]
    fn any_limit_and_thread_count_gives_positive_figures() {
        for (thread_count, memory_limit_bytes) in [(1, 0), (5, 300_000), (2, 3_000_000)] {
            let mut pool = ComputePool::new(thread_count, Isa::detect_best()).unwrap();
            let speed = measure_speed(&mut pool, memory_limit_bytes).unwrap();
            assert!(speed.read_bytes_per_second > 0 && speed.matrix_operations_per_second > 0, "{speed:?}");
            assert!(speed.attention_operations_per_second > 0 && speed.layer_overhead_nanoseconds > 0, "{speed:?}");
        }
    }
}
