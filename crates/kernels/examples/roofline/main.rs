//! Times the kernels on one core, on data that no cache holds, and compares each with its roofline: the slower of
//! reading its bytes once and executing its multiplications alone.

mod peak;

use std::hint::black_box;
use std::time::{Duration, Instant};

use clap::Parser;
use layerpool_kernels::samples::{SampleGenerator, pack_matrix, quantize_rows};
use layerpool_kernels::*;
use layerpool_platform::HugePageBuffer;

use crate::peak::{PeakRates, measure_peak_rates};

#[derive(Parser)]
struct Options {
    #[arg(long, value_delimiter = ',', default_values_t = Isa::list_supported().skip(1))]
    kernels: Vec<Isa>,
    /// Tensor types by name, and `attention` [default: all].
    #[arg(long, value_delimiter = ',')]
    only: Vec<String>,
    #[arg(long, default_value_t = 2048)]
    matrix_rows: usize,
    #[arg(long, default_value_t = 2048)]
    matrix_columns: usize,
    /// Input rows of a matrix product.
    #[arg(long, value_delimiter = ',', default_values_t = [1, 6, 15, 256])]
    batches: Vec<usize>,
    #[arg(long, default_value_t = 32768)]
    context: usize,
    #[arg(long, default_value_t = 64)]
    head_width: usize,
    /// Query heads for each KV head.
    #[arg(long, value_delimiter = ',', default_values_t = [4, 8, 12, 16])]
    heads: Vec<usize>,
    /// Successive calls use different copies of their data within this much memory.
    #[arg(long, default_value_t = 1024)]
    memory_mib: usize,
}

/// Work per second: the 90th percentile of 21 intervals, which discounts those that other programs disturbed.
fn measure_rate(work_per_call: f64, mut run: impl FnMut()) -> f64 {
    let mut rates = [0.0; 21].map(|_| {
        let (start, mut call_count) = (Instant::now(), 0);
        while start.elapsed() < Duration::from_millis(5) {
            run();
            call_count += 1;
        }
        work_per_call * f64::from(call_count) / start.elapsed().as_secs_f64()
    });
    rates.sort_by(f64::total_cmp);
    rates[18]
}

struct Benchmark {
    isa: Isa,
    memory: HugePageBuffer,
    peak: PeakRates,
    read_rate: f64,
}

impl Benchmark {
    /// Fills the memory with copies of `data`, and returns a function that gives the next copy at each call.
    fn replicate<'a>(memory: &'a mut [u8], data: &[u8]) -> impl FnMut() -> &'a [u8] + use<'a> {
        memory.chunks_exact_mut(data.len()).for_each(|copy| copy.copy_from_slice(data));
        let mut copies = memory.chunks_exact(data.len()).cycle();
        move || copies.next().expect("--memory-mib is smaller than one copy of the data")
    }

    /// Reads one byte of each cache line, in one to four streams, and keeps the fastest.
    fn measure_read_rate(memory: &mut [u8]) -> f64 {
        const SLICE_BYTES: usize = 12 << 20;
        let mut get_slice = Benchmark::replicate(memory, &vec![1; SLICE_BYTES]);
        let rates = (1..=4).map(|stream_count| {
            measure_rate(SLICE_BYTES as f64, || {
                let (slice, stream_bytes) = (get_slice(), SLICE_BYTES / stream_count);
                let mut checksum = 0;
                for offset in (0..stream_bytes).step_by(64) {
                    (0..stream_count).for_each(|stream| checksum ^= slice[stream * stream_bytes + offset]);
                }
                black_box(checksum);
            })
        });
        rates.fold(0.0, f64::max)
    }

    fn print_cell(&self, calls_per_second: f64, byte_count: usize, operation_count: usize, peak_rate: f64) {
        let (byte_rate, operation_rate) =
            (calls_per_second * byte_count as f64, calls_per_second * operation_count as f64);
        let (memory_share, arithmetic_share) = (byte_rate / self.read_rate, operation_rate / peak_rate);
        if memory_share > arithmetic_share {
            print!(" {:5.1} GB/s  ({:3.0}%) |", byte_rate / 1e9, 100.0 * memory_share);
        } else {
            print!(" {:5.0} GOP/s ({:3.0}%) |", operation_rate / 1e9, 100.0 * arithmetic_share);
        }
    }

    fn time_matrix(&mut self, options: &Options, shape: MatrixShape) {
        let (isa, row_count, column_count) = (self.isa, shape.get_row_count(), shape.get_column_count());
        let mut generator = SampleGenerator::new(1);
        let source_rows = generator.generate_source_rows(&shape);
        let mut get_matrix = Benchmark::replicate(&mut self.memory, &pack_matrix(isa, &shape, &source_rows));
        let call_rates = options.batches.iter().map(|&batch| {
            let values = generator.generate_values(batch * column_count, 1.0);
            let blocks = quantize_rows(isa, &values, column_count);
            let block_stride = choose_block_stride(column_count);
            let input = MatrixInput { values: &values, blocks: &blocks, block_stride, row_indices: None };
            let mut results = vec![0.0; batch * row_count];
            measure_rate(1.0, || {
                let output = OutputRows::new(&mut results, row_count);
                multiply_matrix(isa, &shape, get_matrix(), 0..shape.get_group_count(), input, output);
            })
        });
        let call_rates: Vec<f64> = call_rates.collect();
        drop(get_matrix);
        let tensor_type = shape.get_tensor_type();
        let peak_rate = if tensor_type.is_quantized() { self.peak.byte_rate } else { self.peak.float_rate };
        print!("| {tensor_type:6} |");
        for (call_rate, batch) in call_rates.into_iter().zip(&options.batches) {
            self.print_cell(call_rate, shape.get_packed_bytes(), 2 * batch * row_count * column_count, peak_rate);
        }
        let (source, mut group) =
            (source_rows.chunks(GROUP_ROWS * shape.get_source_row_bytes()), vec![0; shape.get_group_bytes()]);
        let pack_rate = measure_rate(source_rows.len() as f64, || {
            source.clone().for_each(|rows| shape.pack_group(isa, rows, black_box(&mut group)));
        });
        println!(" {:4.1} GB/s |", pack_rate / 1e9);
    }

    fn time_attention(&mut self, options: &Options, shape: KvShape, row_count: usize, head_count: usize) {
        let (isa, context, row_stride) = (self.isa, options.context, head_count * options.head_width);
        let mut generator = SampleGenerator::new(2);
        let memory = generator.generate_pages(isa, shape, context);
        // Pages in use are scattered. A multiplier that is a larger prime than any page count permutes them.
        let page_count = context.div_ceil(PAGE_POSITIONS);
        let page_table: Vec<u32> = (0..page_count).map(|page| (page * 1_000_003 % page_count) as u32).collect();
        let values = generator.generate_values(row_count * row_stride, 4.0);
        let first_position = context.saturating_sub(row_count);
        let queries =
            AttentionQueries { values: &values, row_stride, row_count, head_count, first_position, scale: 0.125 };
        let mut results = vec![0.0; values.len()];
        let mut get_memory = Benchmark::replicate(&mut self.memory, &memory);
        let call_rate = measure_rate(1.0, move || {
            let pages =
                KvPages { shape, memory: get_memory(), page_stride: shape.get_page_bytes(), page_table: &page_table };
            compute_attention(isa, &pages, &queries, OutputRows::new(&mut results, row_stride));
        });
        let visible_count: usize = (0..row_count).map(|row| first_position + row + 1).sum();
        self.print_cell(call_rate, memory.len(), 4 * visible_count * row_stride, self.peak.pair_rate);
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let options = Options::parse();
    let is_selected =
        |name: &str| options.only.is_empty() || options.only.iter().any(|only| only.eq_ignore_ascii_case(name));
    for &isa in &options.kernels {
        run_self_test(isa)?;
        let peak = measure_peak_rates(isa).ok_or("the scalar kernels have no roofline")?;
        let mut memory = HugePageBuffer::allocate(options.memory_mib << 20)?;
        let read_rate = Benchmark::measure_read_rate(&mut memory);
        let [read, byte, pair, float] =
            [read_rate, peak.byte_rate, peak.pair_rate, peak.float_rate].map(|rate| rate / 1e9);
        println!("\n{isa}: reads {read:.1} GB/s; peak GOP/s: {byte:.0} 8-bit, {pair:.0} 16-bit, {float:.0} f32");
        let mut benchmark = Benchmark { isa, memory, peak, read_rate };

        let batch_titles: String = options.batches.iter().map(|batch| format!(" {batch:13} rows |")).collect();
        println!("| type   |{batch_titles}   packing |");
        for tensor_type in TensorType::ALL.into_iter().filter(|tensor_type| is_selected(&tensor_type.to_string())) {
            benchmark
                .time_matrix(&options, MatrixShape::new(tensor_type, options.matrix_rows, options.matrix_columns)?);
        }
        if is_selected("attention") {
            let shape = KvShape::new(options.head_width, options.head_width)?;
            println!("| heads  |  attention, decode |   prefill, 64 rows |");
            for &head_count in &options.heads {
                print!("| {head_count:6} |");
                for row_count in [1, 64.min(options.context)] {
                    benchmark.time_attention(&options, shape, row_count, head_count);
                }
                println!();
            }
        }
    }
    Ok(())
}
