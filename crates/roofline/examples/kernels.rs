//! Times the kernels on one core, on data that no cache holds, and compares each with its roofline: the slower of
//! reading its bytes once and executing its multiply-adds alone. The kernel and both limits are timed alternately,
//! because clock speed and memory bandwidth change with the load on other cores.

use std::hint::black_box;
use std::time::{Duration, Instant};

use clap::Parser;
use layerpool_kernels::samples::{SampleGenerator, pack_matrix, quantize_rows};
use layerpool_kernels::*;
use layerpool_roofline::{ColdMemory, OperandType, READ_PATTERNS, measure_rate, run_arithmetic_loop};

const SAMPLE_DURATION: Duration = Duration::from_micros(500);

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
    /// Permutes the page table, as after much eviction. One long prompt gets consecutive pages.
    #[arg(long)]
    scattered_pages: bool,
    /// Seconds for each cell of the table.
    #[arg(long, default_value_t = 0.5)]
    seconds: f64,
}

/// The work of one call of a kernel.
struct Work {
    byte_count: usize,
    operation_count: usize,
    operand_type: OperandType,
}

fn find_median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<f64> = values.collect();
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}

struct Benchmark<'a> {
    isa: Isa,
    options: &'a Options,
    cold_memory: &'a mut ColdMemory,
}

impl Benchmark<'_> {
    /// Prints the median rate of `run_kernel` on successive copies, and its share of the limit that it is nearer to.
    fn print_cell(&self, work: Work, mut run_kernel: impl FnMut(&[u8])) {
        let (start, mut rounds) = (Instant::now(), Vec::new());
        while rounds.len() < 9 || start.elapsed().as_secs_f64() < self.options.seconds {
            let arithmetic_rate = measure_rate(SAMPLE_DURATION, || run_arithmetic_loop(self.isa, work.operand_type));
            let call_rate = measure_rate(SAMPLE_DURATION, || {
                run_kernel(self.cold_memory.take_part(work.byte_count));
                1
            });
            let read_rates =
                READ_PATTERNS.map(|pattern| measure_rate(SAMPLE_DURATION, || self.cold_memory.read_next_part(pattern)));
            rounds.push([&[call_rate, arithmetic_rate], &read_rates[..]].concat());
        }
        let find_median_rate = |index: usize| find_median(rounds.iter().map(|rates| rates[index]));
        let (call_rate, arithmetic_rate) = (find_median_rate(0), find_median_rate(1));
        let read_rate = (2..rounds[0].len()).map(find_median_rate).fold(0.0, f64::max);
        let (byte_rate, operation_rate) = (call_rate * work.byte_count as f64, call_rate * work.operation_count as f64);
        let memory_share = byte_rate / read_rate;
        let arithmetic_share = operation_rate / arithmetic_rate;
        if memory_share > arithmetic_share {
            print!(" {:5.1} GB/s  ({:3.0}%) |", byte_rate / 1e9, 100.0 * memory_share);
        } else {
            print!(" {:5.0} GOP/s ({:3.0}%) |", operation_rate / 1e9, 100.0 * arithmetic_share);
        }
    }

    fn print_matrix_row(&mut self, shape: MatrixShape) {
        let (isa, row_count, column_count) = (self.isa, shape.get_row_count(), shape.get_column_count());
        let is_quantized = shape.get_tensor_type().is_quantized();
        let mut generator = SampleGenerator::new(1);
        let source_rows = generator.generate_source_rows(&shape);
        self.cold_memory.fill_with_copies(&pack_matrix(isa, &shape, &source_rows));
        print!("| {:6} |", shape.get_tensor_type());
        for &batch in &self.options.batches {
            let values = generator.generate_values(batch * column_count, 1.0);
            let blocks = if is_quantized { quantize_rows(isa, &values, column_count) } else { Vec::new() };
            let block_stride = choose_block_stride(column_count);
            let input = MatrixInput { values: &values, blocks: &blocks, block_stride, row_indices: None };
            let mut results = vec![0.0; batch * row_count];
            let work = Work {
                byte_count: shape.get_packed_bytes(),
                operation_count: 2 * batch * row_count * column_count,
                operand_type: if is_quantized { OperandType::Integer8 } else { OperandType::Float32 },
            };
            self.print_cell(work, |packed| {
                let output = OutputRows::new(&mut results, row_count);
                multiply_matrix(isa, &shape, packed, 0..shape.get_group_count(), input, output);
            });
        }
        let mut group = vec![0; shape.get_group_bytes()];
        let mut pack_all = || {
            let groups = source_rows.chunks(GROUP_ROWS * shape.get_source_row_bytes());
            groups.for_each(|rows| shape.pack_group(isa, rows, black_box(&mut group)));
            source_rows.len()
        };
        println!(" {:4.1} GB/s |", find_median((0..9).map(|_| measure_rate(SAMPLE_DURATION, &mut pack_all))) / 1e9);
    }

    fn print_attention_rows(&mut self, shape: KvShape) {
        let (isa, context) = (self.isa, self.options.context);
        let mut generator = SampleGenerator::new(2);
        let pages = generator.generate_pages(isa, shape, context);
        self.cold_memory.fill_with_copies(&pages);
        // A multiplier that is a larger prime than any page count permutes the pages.
        let multiplier = if self.options.scattered_pages { 1_000_003 } else { 1 };
        let page_count = context.div_ceil(PAGE_POSITIONS);
        let page_table: Vec<u32> = (0..page_count).map(|page| (page * multiplier % page_count) as u32).collect();
        println!("| heads  |  attention, decode |   prefill, 64 rows |");
        for &head_count in &self.options.heads {
            print!("| {head_count:6} |");
            for row_count in [1, context.min(64)] {
                let (row_stride, first_position) = (head_count * self.options.head_width, context - row_count);
                let values = &generator.generate_values(row_count * row_stride, 4.0);
                let queries = AttentionQueries {
                    values,
                    row_stride,
                    row_count,
                    head_count,
                    first_position,
                    scale: 0.125,
                    sinks: &[],
                };
                let mut results = vec![0.0; values.len()];
                let operation_count = 4 * row_stride * (first_position + 1..=context).sum::<usize>();
                let work = Work { byte_count: pages.len(), operation_count, operand_type: OperandType::Integer16 };
                self.print_cell(work, |memory| {
                    let pages = KvPages::new(shape, KvMemory::new(memory), &page_table);
                    compute_attention(isa, &pages, &queries, OutputRows::new(&mut results, row_stride));
                });
            }
            println!();
        }
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let options = &Options::parse();
    if options.kernels.contains(&Isa::Scalar) {
        return Err("--kernels scalar has no roofline".into());
    }
    let is_selected =
        |name: &str| options.only.is_empty() || options.only.iter().any(|only| only.eq_ignore_ascii_case(name));
    let cold_memory = &mut ColdMemory::allocate_memory()?;
    for &isa in &options.kernels {
        run_self_test(isa)?;
        let mut benchmark = Benchmark { isa, options, cold_memory };
        let batch_titles: String = options.batches.iter().map(|batch| format!(" {batch:13} rows |")).collect();
        println!("\n{isa}\n| type   |{batch_titles}   packing |");
        for tensor_type in TensorType::ALL.into_iter().filter(|tensor_type| is_selected(&tensor_type.to_string())) {
            benchmark.print_matrix_row(MatrixShape::new(tensor_type, options.matrix_rows, options.matrix_columns)?);
        }
        if is_selected("attention") {
            benchmark.print_attention_rows(KvShape::new(options.head_width, options.head_width)?);
        }
    }
    Ok(())
}
