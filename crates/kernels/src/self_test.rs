//! Checks the kernels against known hashes.

use crate::matrix::{MIN_UNPACKED_ROWS, STREAM_COUNT};
use crate::samples::{SampleGenerator, pack_matrix, quantize_rows};
use crate::*;

const MATRIX_ROW_COUNT: usize = GROUP_ROWS + 3;
/// Enough for two strips.
const MATRIX_COLUMN_COUNT: usize = 1024;
/// Tiles of 4 and 3 rows.
const MATRIX_INPUT_COUNT: usize = 7;
/// Each tile size has its own code. These reach the other sizes, also in packed and in unpacked strips.
const BATCH_SIZES: [usize; 7] = [1, 2, 5, 6, 11, MIN_UNPACKED_ROWS + 1, 17];

/// In the order of [`TensorType::ALL`].
const MATRIX_HASHES: [u64; TensorType::ALL.len()] = [
    0x28199e1c7180f540,
    0x38238c18922db934,
    0x94c4e7b7f13f438a,
    0xa6e22880eab9a23f,
    0x2e7d84e3c4600aeb,
    0xd800c489d415a8bf,
    0x18cd2a23f5719c5d,
    0xb73a1ca6758ea8b7,
    0xe39803ba6493884f,
    0x7049cbc49ab53893,
    0xb8b3760b7eb289b1,
    0x62b64241c968ecdd,
    0x35237e1a45c28f37,
    0x7a5730876004b928,
    0x631c37e67e387bb5,
    0x3ab82e6391dbe81b,
    0xd04d71f0bd769f10,
    0xe6385ee1b228ef4c,
    0x8adfbbbe6804e080,
    0x63d4e753ab737f41,
    0x60e42d15c5efb12f,
    0xc27186e401db8064,
    0x0748e3071d296532,
];
const TERM_HASH: u64 = 0xf6258b402305aa56;
const DELTA_RULE_HASH: u64 = 0x505f93311d96b5fb;
const ATTENTION_HASH: u64 = 0x7dd095724a0c826f;
const GELU_HASH: u64 = 0xeaf64ef9e36f8c83;
const ELEMENTWISE_HASH: u64 = 0xba26a434db53b611;
const POOLING_HASH: u64 = 0x448d55d436eb997f;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the {isa} kernel for {kernel} gave hash {actual:#018x}; expected {expected:#018x}")]
pub struct SelfTestError {
    pub isa: Isa,
    pub kernel: String,
    pub actual: u64,
    pub expected: u64,
}

/// Runs every kernel on seeded data and compares the results with known hashes. Takes a few milliseconds.
pub fn run_self_test(isa: Isa) -> Result<(), SelfTestError> {
    let check_results = |kernel: &str, results: &[f32], expected: u64| {
        let actual = hash_values(results);
        if actual == expected {
            Ok(())
        } else {
            Err(SelfTestError { isa, kernel: kernel.to_owned(), actual, expected })
        }
    };
    let mut term_results = Vec::new();
    for (tensor_type, expected) in TensorType::ALL.into_iter().zip(MATRIX_HASHES) {
        let sample = MatrixSample::new(isa, tensor_type);
        let products = sample.multiply_rows(MATRIX_INPUT_COUNT);
        check_results(&format!("{tensor_type} matrices"), &[&products[..], &sample.first_row].concat(), expected)?;
        for batch_size in BATCH_SIZES {
            let expected: Vec<f32> = products.iter().cycle().take(batch_size * MATRIX_ROW_COUNT).copied().collect();
            let kernel = format!("{tensor_type} matrices with batch_size {batch_size}");
            check_results(&kernel, &sample.multiply_rows(batch_size), hash_values(&expected))?;
        }
        for batch_size in BATCH_SIZES {
            term_results.push(hash_values(&sample.add_terms(batch_size)));
        }
        let sample = sample.repeat_first_group();
        for batch_size in [1, 2] {
            term_results.push(hash_values(&sample.add_terms(batch_size)));
            let rows = products.chunks(MATRIX_ROW_COUNT).take(batch_size);
            let expected: Vec<f32> = rows.flat_map(|row| row[..GROUP_ROWS].repeat(STREAM_COUNT)).collect();
            let kernel = format!("{tensor_type} matrices of {STREAM_COUNT} groups with batch_size {batch_size}");
            check_results(&kernel, &sample.multiply_rows(batch_size), hash_values(&expected))?;
        }
    }
    check_results("terms", bytemuck::cast_slice(&term_results), TERM_HASH)?;
    check_results("the delta rule", &run_delta_kernels(isa), DELTA_RULE_HASH)?;
    check_results("attention", &run_attention_kernels(isa), ATTENTION_HASH)?;
    check_results("pooled keys", &run_pooling_kernels(isa), POOLING_HASH)?;
    check_results("GELU", &run_gelu_kernels(isa), GELU_HASH)?;
    check_results("elementwise functions", &run_elementwise_kernels(isa), ELEMENTWISE_HASH)
}

/// Differs between releases whose results differ, even if only the known hashes were updated.
pub fn compute_numerics_fingerprint() -> u32 {
    let hashes = MATRIX_HASHES.into_iter().chain([
        ATTENTION_HASH,
        DELTA_RULE_HASH,
        ELEMENTWISE_HASH,
        GELU_HASH,
        POOLING_HASH,
        TERM_HASH,
        NUMERICS_VERSION.into(),
    ]);
    hash_words(hashes) as u32
}

/// FNV-1a.
fn hash_words(words: impl Iterator<Item = u64>) -> u64 {
    words.fold(0xCBF2_9CE4_8422_2325, |hash, word| (hash ^ word).wrapping_mul(0x100_0000_01B3))
}

fn hash_values(values: &[f32]) -> u64 {
    hash_words(values.iter().map(|value| value.to_bits().into()))
}

/// A seeded matrix and `MATRIX_INPUT_COUNT` input rows.
struct MatrixSample {
    isa: Isa,
    shape: MatrixShape,
    packed: Vec<u8>,
    /// Dequantized.
    first_row: Vec<f32>,
    values: Vec<f32>,
    blocks: Vec<InputBlock>,
}

impl MatrixSample {
    fn new(isa: Isa, tensor_type: TensorType) -> Self {
        let shape = MatrixShape::new(tensor_type, MATRIX_ROW_COUNT, MATRIX_COLUMN_COUNT)
            .expect("MATRIX_COLUMN_COUNT is a multiple of every block size");
        let mut generator = SampleGenerator::new(tensor_type.get_ggml_id().into());
        let source_rows = generator.generate_source_rows(&shape);
        let values = generator.generate_values(MATRIX_INPUT_COUNT * MATRIX_COLUMN_COUNT, 4.0);
        let blocks = quantize_rows(isa, &values, MATRIX_COLUMN_COUNT);
        let mut first_row = vec![0.0; MATRIX_COLUMN_COUNT];
        tensor_type.dequantize_row(&source_rows[..shape.get_source_row_bytes()], &mut first_row);
        Self { isa, shape, packed: pack_matrix(isa, &shape, &source_rows), first_row, values, blocks }
    }

    /// A matrix with enough groups for the kernels that read several at once.
    fn repeat_first_group(self) -> Self {
        let shape = MatrixShape::new(self.shape.get_tensor_type(), STREAM_COUNT * GROUP_ROWS, MATRIX_COLUMN_COUNT)
            .expect("MATRIX_COLUMN_COUNT is a multiple of every block size");
        Self { shape, packed: self.packed[..shape.get_group_bytes()].repeat(STREAM_COUNT), ..self }
    }

    /// Adds the terms of `batch_size` rows, with scales that reach both ways of rounding, to a row of input values.
    fn add_terms(&self, batch_size: usize) -> Vec<f32> {
        let Self { isa, shape, packed, values, blocks, .. } = self;
        let row_indices: Vec<u32> = (0..MATRIX_INPUT_COUNT as u32).cycle().take(batch_size).collect();
        let block_stride = choose_block_stride(MATRIX_COLUMN_COUNT);
        let input = MatrixInput { values, blocks, block_stride, row_indices: Some(&row_indices) };
        let scale = 1.0 / compute_mean_magnitude(*isa, &self.first_row);
        let targets =
            &Vec::from_iter((0..batch_size).map(|index| TermTarget {
                row: (index == 3).into(),
                scale: if index == 3 { 1e7 * scale } else { scale },
            }));
        let (mut sums, invalid_rows) = (vec![0; 2 * shape.get_row_count()], Default::default());
        let output =
            TermOutput { sums: SumRows::new(&mut sums, <[_; 2]>::as_slice(&invalid_rows)), targets, term_columns: 256 };
        add_matrix_terms(*isa, shape, packed, 0..shape.get_group_count(), input, output);
        let mut results = values[..sums.len()].to_vec();
        add_scaled_integers(*isa, &mut results, &sums, 0.3);
        results
    }

    /// The products with `batch_size` rows, which repeat the input rows in order.
    fn multiply_rows(&self, batch_size: usize) -> Vec<f32> {
        let Self { isa, shape, packed, values, blocks, .. } = self;
        let row_indices: Vec<u32> = (0..MATRIX_INPUT_COUNT as u32).cycle().take(batch_size).collect();
        let block_stride = choose_block_stride(MATRIX_COLUMN_COUNT);
        let input = MatrixInput { values, blocks, block_stride, row_indices: Some(&row_indices) };
        let mut products = vec![0.0; batch_size * shape.get_row_count()];
        let output = OutputRows::new(&mut products, shape.get_row_count());
        multiply_matrix(*isa, shape, packed, 0..shape.get_group_count(), input, output);
        products
    }
}

fn run_attention_kernels(isa: Isa) -> Vec<f32> {
    let shapes = [KvShape::new(48, 80), KvShape::with_latent_keys(64, 16), KvShape::without_values(32)];
    shapes.map(|shape| attend_sample(isa, shape.expect("all widths are multiples of 16"))).concat()
}

/// The rows cross a chunk boundary, and one position dominates the last head.
fn attend_sample(isa: Isa, shape: KvShape) -> Vec<f32> {
    let (key_width, value_width, row_count, head_count) = (shape.get_key_width(), shape.get_value_width(), 4, 3);
    let first_position = 2 * CHUNK_POSITIONS - 2;
    let mut generator = SampleGenerator::new(100);
    let memory = generator.generate_pages(isa, shape, first_position + row_count);
    let page_table: Vec<u32> = (0..(memory.len() / shape.get_page_bytes()) as u32).collect();
    let pages = KvPages::new(shape, KvMemory::new(&memory), &page_table);
    let row_stride = head_count * key_width;
    let mut values = generator.generate_values(row_count * row_stride - key_width, 4.0);
    values.extend(generator.generate_values(key_width, 40.0));
    let queries = AttentionQueries {
        values: &values,
        row_stride,
        row_count,
        head_count,
        first_position,
        scale: 0.25,
        sinks: &[],
    };
    let mut results = vec![0.0; row_count * head_count * value_width];
    if value_width > 0 {
        compute_attention(isa, &pages, &queries, OutputRows::new(&mut results, head_count * value_width));
        let (mut windowed, queries) = (results.clone(), AttentionQueries { sinks: &[1.0, 4.0, 20.0], ..queries });
        compute_attention(
            isa,
            &pages.limit_to_window(100),
            &queries,
            OutputRows::new(&mut windowed, head_count * value_width),
        );
        results.extend(windowed);
    } else {
        let queries = AttentionQueries { row_count: 1, head_count: row_count * head_count, ..queries };
        let weights = generator.generate_values(queries.head_count, 1.0);
        compute_index_scores(isa, &pages, &queries, &weights, 0..2, &mut |_, _, scores| results.extend(scores));
    }
    results
}

/// Pools rows into keys, scores them, and attends to them and to one further record.
fn run_pooling_kernels(isa: Isa) -> Vec<f32> {
    let (width, pool_size, key_count, head_count) = (32, 4, 70, 3);
    let shape = KvShape::with_pooled_keys(width, pool_size).expect("width is a multiple of 32");
    let mut generator = SampleGenerator::new(104);
    let page_table: Vec<u32> = (0..(key_count * pool_size).div_ceil(PAGE_POSITIONS) as u32).collect();
    let (mut memory, mut key) = (vec![0; page_table.len() * shape.get_page_bytes()], vec![0.0; width]);
    for key_index in 0..key_count {
        let inputs = generator.generate_values(3 * pool_size * width, 2.0);
        let rows = Vec::from_iter(inputs.chunks(3 * width).map(|row| PoolInput {
            values: &row[..width],
            gates: &row[width..2 * width],
            biases: &row[2 * width..],
        }));
        pool_rows(isa, &rows, &mut key);
        store_position(isa, shape, &mut memory, (key_index + 1) * pool_size - 1, &key, &key);
    }
    let mut record = vec![0; shape.get_record_bytes()];
    store_record(isa, shape, &generator.generate_values(width, 2.0), &mut record);
    let pages = KvPages::new(shape, KvMemory::new(&memory), &page_table);
    let queries = AttentionQueries {
        values: &generator.generate_values(head_count * width, 1.0),
        row_stride: head_count * width,
        row_count: 1,
        head_count,
        first_position: key_count - 1,
        scale: 0.25,
        sinks: &[],
    };
    let (weights, mut scores) = (generator.generate_values(head_count, 1.0), Vec::new());
    compute_index_scores(isa, &pages, &queries, &weights, 0..1, &mut |_, _, chunk_scores| scores.extend(chunk_scores));
    let (runs, mut attended) = ([&record[..]], vec![0.0; head_count * width]);
    let queries = AttentionQueries { first_position: key_count, ..queries };
    compute_attention(isa, &pages.append_records(key_count, &runs), &queries, OutputRows::new(&mut attended, 0));
    [scores, attended].concat()
}

fn run_delta_kernels(isa: Isa) -> Vec<f32> {
    let (mut generator, key_size) = (SampleGenerator::new(103), 48);
    let mut rows = [<DeltaRow as bytemuck::Zeroable>::zeroed(); 3];
    for row in &mut rows {
        for output in [&mut row.query, &mut row.key, &mut row.decays, &mut row.values] {
            let inputs = [(); CONVOLUTION_LENGTH].map(|()| generator.generate_values(output.len(), 1.0));
            let weights = generator.generate_values(CONVOLUTION_LENGTH * output.len(), 0.5);
            convolve_channels(isa, inputs.each_ref().map(Vec::as_slice), weights.as_chunks().0, output);
        }
        apply_sigmoid_gate(isa, &mut row.values, &row.query);
        crate::compute_bounded_decays(isa, &mut row.decays, 1.5, -5.0);
        row.update_rate = compute_dot_product(isa, &row.query[..100], &row.key[..100]);
    }
    let mut state = generator.generate_values(key_size * 2 * DELTA_TILE_COLUMNS, 1.0);
    apply_delta_rule(isa, key_size, &mut state, &mut rows);
    state.into_iter().chain(rows.iter().flat_map(|row| row.values)).collect()
}

fn run_gelu_kernels(isa: Isa) -> Vec<f32> {
    let mut values = SampleGenerator::new(110).generate_values(150, 6.0);
    apply_gelu(isa, &mut values[..75]);
    apply_tanh_gelu(isa, &mut values[75..]);
    values
}

fn run_elementwise_kernels(isa: Isa) -> Vec<f32> {
    let (head_width, length) = (50, 150);
    let mut generator = SampleGenerator::new(101);
    let [input, weights] = [(); 2].map(|()| generator.generate_values(length, 3.0));
    let mut values = vec![0.0; length];
    apply_rms_norm(isa, &input, &weights, 1e-5, &mut values);
    let mut table = [0.0; 40];
    fill_rope_table(isa, 31_999, &generator.generate_values(table.len() / 2, 1.0), 1.25, &mut table);
    apply_rope(isa, RopeStyle::Interleaved, &table, head_width, &mut values);
    apply_rope(isa, RopeStyle::Halves, &table, head_width, &mut values);
    apply_silu_gate(isa, &mut values, &weights);
    apply_clamped_gate(isa, &mut values[100..], &weights[100..], 1.702, 2.0, 1.0);
    add_scaled(isa, &mut values, &input, 0.3);
    apply_layer_norm(isa, &mut values[..48], &weights[..48], &input[..48], 1e-6);
    let mut probabilities = values.clone();
    apply_softmax(isa, &mut probabilities);
    let select_token = |position| GumbelNoise::new(102, position).select_from_all(isa, &[0.25; 300]) as f32;
    [values, probabilities, (0..8).map(select_token).collect(), input.into_iter().map(compute_exp).collect()].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_instruction_set_gives_the_golden_hashes() {
        for isa in Isa::list_supported() {
            run_self_test(isa).unwrap_or_else(|error| panic!("{error}"));
            println!("{isa} gives the golden hashes");
        }
    }
}
