//! Times this machine on the real kernels and the real division of work.

use crate::arena::{Arena, allocate_buffer, reserve_buffer};
use crate::batch::Span;
use crate::kv_cache::{KvCache, KvGeometry};
use crate::layer::attention::Attention;
use crate::layer::attention_plan::AttentionPlan;
use crate::layout::Matrix;
use crate::product::{InputRows, multiply_matrices};
use crate::rows::Rows;
use crate::{ComputePool, EngineError, LoadedShard};
use layerpool_kernels::samples::{SampleGenerator, pack_matrix};
use layerpool_kernels::{GROUP_ROWS, KvShape, MatrixShape, PAGE_POSITIONS, TensorType};
use layerpool_model::CacheKind;
use layerpool_platform::HugePageBuffer;
use layerpool_types::ComputeSpeed;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Several times a large last-level cache. A node with less memory than this serves from that cache too.
const MAX_MEMORY_BYTES: usize = 512 << 20;
const MIN_MEMORY_BYTES: usize = 256 << 10;

/// Each round times everything once, so that a burst of other load affects only some of each quantity's samples.
const MIN_ROUND_COUNT: usize = 3;
/// Short rounds are repeated at least this often within `MAX_DURATION`, since one preemption outlasts several.
const SHORT_ROUND_COUNT: usize = 12;
const MAX_DURATION: Duration = Duration::from_millis(200);
/// A sample that takes longer than this multiple of the fastest lost its core or its memory bandwidth, and is left out.
/// Smaller variation remains while the node serves, so the fastest sample alone would be about 15% too good.
const MAX_SAMPLE_RATIO: f64 = 2.0;
/// A mean of all samples above this multiple of the result shows other load.
const MAX_UNDISTURBED_RATIO: f64 = 1.25;

const COLUMN_COUNT: usize = 1024;
const HEAD_WIDTH: usize = 128;
const HEAD_COUNT: usize = 6;

/// The phases of a layer: projections, attention, its merge, output, router, gate and up, down.
const PHASES_PER_LAYER: usize = 7;

#[derive(Clone, Copy, Debug)]
pub struct SpeedMeasurement {
    pub speed: ComputeSpeed,
    /// Whether other load took cores or memory bandwidth meanwhile, so that `speed` may be too low.
    pub is_disturbed: bool,
}

/// Allocates about half of `memory_limit_bytes` (from 256 KiB to 512 MiB), unless `resident_shards` have more bytes to
/// read. Takes time in proportion, up to about a quarter of a second.
pub fn measure_speed(
    pool: &mut ComputePool,
    memory_limit_bytes: u64,
    resident_shards: &[Arc<LoadedShard>],
) -> Result<SpeedMeasurement, EngineError> {
    // Any bytes are valid Q8_0 weights, and take the same time.
    let passes =
        Vec::from_iter(resident_shards.iter().map(|shard| Some(shard.get_expert_cache()?.begin_pass(&mut [], 0))));
    let mut regions = Vec::from_iter(resident_shards.iter().zip(&passes).map(|(shard, pass)| match pass {
        Some(pass) if !pass.is_complete() => &shard.weights[..],
        // SAFETY: the shard has no cache, or a complete one that `passes` keeps so.
        _ => unsafe { shard.weights.get_range(0..shard.layout.byte_count) },
    }));
    let largest_bytes = regions.iter().map(|region| region.len()).max().unwrap_or(0);
    regions.retain(|region| region.len() >= (largest_bytes / 2).max(MIN_MEMORY_BYTES));
    let resident_bytes = regions.iter().map(|region| region.len()).sum::<usize>().min(MAX_MEMORY_BYTES / 2);
    let allocated_bytes = memory_limit_bytes.clamp(MIN_MEMORY_BYTES as u64, MAX_MEMORY_BYTES as u64) as usize / 2;
    if resident_bytes >= allocated_bytes {
        return time_kernels(pool, Weights::new(regions), 2 * resident_bytes);
    }
    let shape = MatrixShape::new(TensorType::Q8_0, GROUP_ROWS, COLUMN_COUNT)?;
    let group = pack_matrix(pool.get_isa(), &shape, &SampleGenerator::new(0).generate_source_rows(&shape));
    let mut memory = allocate_buffer(allocated_bytes)?;
    memory.chunks_exact_mut(group.len()).for_each(|destination| destination.copy_from_slice(&group));
    time_kernels(pool, Weights::new(vec![&memory]), 2 * allocated_bytes)
}

/// `memory_bytes` sets the size of each sample and the duration.
fn time_kernels(
    pool: &mut ComputePool,
    mut weights: Weights,
    memory_bytes: usize,
) -> Result<SpeedMeasurement, EngineError> {
    let group_bytes = MatrixShape::new(TensorType::Q8_0, GROUP_ROWS, COLUMN_COUNT)?.get_packed_bytes();
    let region_bytes = weights.regions.iter().map(|region| region.len()).min().unwrap_or(0);
    let group_count = memory_bytes / 2 / group_bytes;
    let create_product =
        |row_count, group_count: usize| Product::new(row_count, group_count.min(region_bytes / group_bytes));
    let row_count = (memory_bytes >> 16).min(128);
    let phase_group_count = group_count.min(pool.get_thread_count());
    let mut stream = create_product(1, group_count.div_ceil(4))?;
    let mut batch = create_product(row_count, (group_count / 64).max(phase_group_count))?;
    let mut phase = create_product(1, phase_group_count)?;
    let mut prompt = Prompt::new(row_count, (memory_bytes >> 13).min(2048))?;

    let duration = MAX_DURATION.mul_f64(memory_bytes as f64 / MAX_MEMORY_BYTES as f64);
    let (start_time, mut rounds) = (Instant::now(), Vec::new());
    let get_duration = |round_count| if round_count < SHORT_ROUND_COUNT { MAX_DURATION } else { duration };
    while rounds.len() < MIN_ROUND_COUNT || start_time.elapsed() < get_duration(rounds.len()) {
        let stream_seconds = stream.time_products(pool, weights.take_cold_groups(&stream.shape), 1);
        let batch_seconds = batch.time_products(pool, weights.take_cold_groups(&batch.shape), 1);
        // With one cached task per thread, what remains is synchronization and the serial step.
        phase.time_products(pool, weights.regions[0], 1);
        let layer_seconds = phase.time_products(pool, weights.regions[0], PHASES_PER_LAYER);
        rounds.push([stream_seconds, batch_seconds, prompt.time_attention(pool), layer_seconds]);
    }
    // The first round wakes the workers and touches the buffers.
    let samples: [Vec<f64>; 4] =
        std::array::from_fn(|index| rounds[1..].iter().map(|round| round[index].max(1e-9)).collect());
    let [stream_time, batch_time, attention_time, layer_time] = samples.map(SampleSummary::compute_from_samples);
    let batch_operations = 2 * row_count * batch.shape.get_row_count() * COLUMN_COUNT;
    let attention_operations = 4 * HEAD_COUNT * HEAD_WIDTH * row_count * (prompt.position_count - row_count / 2);
    let speed = ComputeSpeed {
        read_bytes_per_second: (stream.shape.get_packed_bytes() as f64 / stream_time.seconds) as u64,
        matrix_operations_per_second: (batch_operations as f64 / batch_time.seconds) as u64,
        attention_operations_per_second: (attention_operations as f64 / attention_time.seconds) as u64,
        layer_overhead_nanoseconds: (layer_time.seconds * 1e9) as u64,
        hardware_class: None,
        error_percent: 0,
    };
    // A sample of the layer overhead is so short that one interrupt dominates its mean.
    let is_disturbed = stream_time.is_disturbed || batch_time.is_disturbed || attention_time.is_disturbed;
    Ok(SpeedMeasurement { speed, is_disturbed })
}

/// Combines measurements from different times in the way that one measurement combines its samples.
pub fn combine_measured_speeds(speeds: &[ComputeSpeed]) -> ComputeSpeed {
    ComputeSpeed::combine_speeds(speeds, |times| SampleSummary::compute_from_samples(times).seconds)
}

#[derive(Debug, PartialEq)]
struct SampleSummary {
    seconds: f64,
    is_disturbed: bool,
}

impl SampleSummary {
    fn compute_from_samples(mut samples: Vec<f64>) -> Self {
        let compute_mean = |samples: &[f64]| samples.iter().sum::<f64>() / samples.len() as f64;
        let (mean_seconds, min_seconds) = (compute_mean(&samples), samples.iter().copied().fold(f64::MAX, f64::min));
        samples.retain(|&seconds| seconds <= min_seconds * MAX_SAMPLE_RATIO);
        let seconds = compute_mean(&samples);
        Self { seconds, is_disturbed: mean_seconds > seconds * MAX_UNDISTURBED_RATIO }
    }
}

/// Memory that is read cyclically, so that each product finds it as cold as a model's weights.
struct Weights<'a> {
    regions: Vec<&'a [u8]>,
    region_index: usize,
    next_offset: usize,
}

impl<'a> Weights<'a> {
    fn new(regions: Vec<&'a [u8]>) -> Self {
        Self { regions, region_index: 0, next_offset: 0 }
    }

    /// `shape` must fit every region.
    fn take_cold_groups(&mut self, shape: &MatrixShape) -> &'a [u8] {
        let byte_count = shape.get_packed_bytes();
        if self.next_offset + byte_count > self.regions[self.region_index].len() {
            (self.region_index, self.next_offset) = ((self.region_index + 1) % self.regions.len(), 0);
        }
        self.next_offset += byte_count;
        &self.regions[self.region_index][self.next_offset - byte_count..self.next_offset]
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
            head_count: HEAD_COUNT,
            skipped_head_count: 0,
            index_shape: None,
            max_attended_count: usize::MAX,
        };
        let page_count = position_count.div_ceil(PAGE_POSITIONS);
        let queries = SampleGenerator::new(0).generate_values(row_count * HEAD_COUNT * HEAD_WIDTH, 1.0);
        let (cache, page_table) = (
            KvCache::new(geometry, &[(geometry, CacheKind::Full)], page_count, false)?,
            (0..page_count as u32).collect(),
        );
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
            get_selection: &|_| &[],
            scale: 1.0,
            sinks: &[],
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
            let speed = measure_speed(&mut pool, memory_limit_bytes, &[]).unwrap().speed;
            assert!(speed.read_bytes_per_second > 0 && speed.matrix_operations_per_second > 0, "{speed:?}");
            assert!(speed.attention_operations_per_second > 0 && speed.layer_overhead_nanoseconds > 0, "{speed:?}");
        }
    }

    #[test]
    fn other_load_in_most_samples_is_reported_and_does_not_change_the_result() {
        let summarize = |samples: [f64; 8]| SampleSummary::compute_from_samples(samples.to_vec());
        let (quiet, busy) = ([9., 10., 11., 8., 12., 10., 10., 10.], [40., 11., 20., 9., 30., 20., 90., 20.]);
        assert_eq!(summarize(quiet), SampleSummary { seconds: 10.0, is_disturbed: false });
        assert_eq!(summarize(busy), SampleSummary { seconds: 10.0, is_disturbed: true });
    }
}
