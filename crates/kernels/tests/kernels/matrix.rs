use std::ops::Range;
use std::sync::atomic::AtomicBool;

use layerpool_kernels::samples::{SampleGenerator, pack_matrix, quantize_rows};
use layerpool_kernels::*;
use proptest::prelude::*;

use crate::{assert_close, compute_dot, create_config, get_bits};

struct Product {
    shape: MatrixShape,
    source_rows: Vec<u8>,
    values: Vec<f32>,
}

impl Product {
    fn generate_random(tensor_type: TensorType, row_count: usize, column_count: usize, input_count: usize) -> Product {
        let shape = MatrixShape::new(tensor_type, row_count, column_count).unwrap();
        let mut generator = SampleGenerator::new((row_count * column_count + input_count) as u64);
        let source_rows = generator.generate_source_rows(&shape);
        Product { shape, source_rows, values: generator.generate_values(input_count * column_count, 2.0) }
    }

    /// Rows of the full width, with NaN in the columns outside `groups`.
    fn multiply_groups(&self, isa: Isa, groups: Range<usize>, row_indices: Option<&[u32]>) -> Vec<f32> {
        let is_quantized = self.shape.get_tensor_type().is_quantized();
        let blocks =
            if is_quantized { quantize_rows(isa, &self.values, self.shape.get_column_count()) } else { vec![] };
        let input_count = row_indices.map_or(self.values.len() / self.shape.get_column_count(), <[u32]>::len);
        let mut results = vec![f32::NAN; input_count * self.shape.get_row_count()];
        let output = OutputRows::new(&mut results[groups.start * GROUP_ROWS..], self.shape.get_row_count());
        let block_stride = choose_block_stride(self.shape.get_column_count());
        let input = MatrixInput { values: &self.values, blocks: &blocks, block_stride, row_indices };
        multiply_matrix(isa, &self.shape, &pack_matrix(isa, &self.shape, &self.source_rows), groups, input, output);
        results
    }

    /// The sums of `sum_count` rows, and whether each is invalid.
    fn add_terms(
        &self,
        isa: Isa,
        term_columns: usize,
        row_indices: &[u32],
        targets: &[TermTarget],
        sum_count: usize,
    ) -> (Vec<i64>, Vec<bool>) {
        let Self { shape, source_rows, values } = self;
        let is_quantized = shape.get_tensor_type().is_quantized();
        let blocks = &if is_quantized { quantize_rows(isa, values, shape.get_column_count()) } else { vec![] };
        let block_stride = choose_block_stride(shape.get_column_count());
        let input = MatrixInput { values, blocks, block_stride, row_indices: Some(row_indices) };
        let mut sums = vec![0; sum_count * shape.get_row_count()];
        let invalid_rows = Vec::from_iter((0..sum_count).map(|_| AtomicBool::new(false)));
        let output = TermOutput { sums: SumRows::new(&mut sums, &invalid_rows), targets, term_columns };
        add_matrix_terms(isa, shape, &pack_matrix(isa, shape, source_rows), 0..shape.get_group_count(), input, output);
        (sums, invalid_rows.into_iter().map(AtomicBool::into_inner).collect())
    }

    fn select_columns(&self, columns: Range<usize>) -> Product {
        let tensor_type = self.shape.get_tensor_type();
        let [start, end] = [columns.start, columns.end].map(|column| tensor_type.get_row_bytes(column).unwrap());
        let source_rows = self.source_rows.chunks(self.shape.get_source_row_bytes());
        let input_rows = self.values.chunks(self.shape.get_column_count());
        Product {
            shape: MatrixShape::new(tensor_type, self.shape.get_row_count(), columns.len()).unwrap(),
            source_rows: source_rows.flat_map(|row| &row[start..end]).copied().collect(),
            values: input_rows.flat_map(|row| &row[columns.clone()]).copied().collect(),
        }
    }

    /// The inputs after their quantization. Checks that it rounds to nearest, with the documented scale.
    fn round_inputs(&self, isa: Isa) -> Vec<f32> {
        if !self.shape.get_tensor_type().is_quantized() {
            return self.values.clone();
        }
        let mut rounded = Vec::new();
        for values in self.values.chunks(INPUT_BLOCK_COLUMNS) {
            let mut blocks = [InputBlock::default()];
            quantize_input(isa, values, &mut blocks);
            let (codes, fields) = bytemuck::bytes_of(&blocks[0]).split_at(INPUT_BLOCK_COLUMNS);
            let scale: f32 = bytemuck::pod_read_unaligned(&fields[..4]);
            let mut octet_sums = [0.0; 4];
            values.iter().zip(0..).for_each(|(value, index)| octet_sums[index / 16 * 2 + index / 2 % 2] += value.abs());
            let pair_sums = values.chunks(2).map(|pair| pair[0] + pair[1]);
            let bounds = values.iter().copied().chain(pair_sums).map(|value| value.abs() / 127.0);
            let expected_scale =
                f64::from(bounds.chain(octet_sums.map(|sum: f32| sum / 248.0)).fold(1e-30 / 127.0, f32::max));
            assert_close(scale, expected_scale, 1e-6 * expected_scale);
            for (&code, &value) in codes.iter().zip(values) {
                let rounded_value = f32::from(code as i8) * scale;
                assert_close(rounded_value, value.into(), 0.5001 * expected_scale);
                rounded.push(rounded_value);
            }
        }
        rounded
    }

    /// Checks each result within `relative_tolerance` of the product of the two vectors' norms.
    fn assert_accurate(&self, isa: Isa, relative_tolerance: f64) {
        self.assert_products(isa, &self.values, relative_tolerance);
    }

    /// The same against the quantized inputs, which leaves only the rounding of the sums.
    fn assert_accurate_after_rounding(&self, isa: Isa, relative_tolerance: f64) {
        self.assert_products(isa, &self.round_inputs(isa), relative_tolerance);
    }

    fn assert_products(&self, isa: Isa, inputs: &[f32], relative_tolerance: f64) {
        let results = self.multiply_groups(isa, 0..self.shape.get_group_count(), None);
        let mut weights = vec![0.0; self.shape.get_column_count()];
        for (row, source) in self.source_rows.chunks(self.shape.get_source_row_bytes()).enumerate() {
            self.shape.get_tensor_type().dequantize_row(source, &mut weights);
            for (input, results) in inputs.chunks(weights.len()).zip(results.chunks(self.shape.get_row_count())) {
                let norm_product = (compute_dot(&weights, &weights) * compute_dot(input, input)).sqrt();
                assert_close(results[row], compute_dot(&weights, input), relative_tolerance * norm_product);
            }
        }
    }
}

#[test]
fn products_match_dequantized_weights() {
    for tensor_type in TensorType::ALL {
        let mut product = Product::generate_random(tensor_type, 37, 1024, 3);
        // Over four standard deviations of the rounding noise of these inputs.
        product.assert_accurate(Isa::Scalar, 1.5e-3);
        product.assert_accurate_after_rounding(Isa::Scalar, 1e-6);
        // These integers quantize exactly, which leaves only the rounding of the sums.
        for block in product.values.chunks_mut(INPUT_BLOCK_COLUMNS) {
            block.iter_mut().for_each(|value| *value = (*value * 9.0).round());
            (block[4], block[5]) = (-1.0, 127.0);
        }
        product.assert_accurate(Isa::Scalar, 1e-6);
    }
}

#[test]
fn extreme_codes_do_not_overflow() {
    for tensor_type in TensorType::ALL.into_iter().filter(|tensor_type| tensor_type.is_quantized()) {
        // Every byte becomes `code_byte`, except where that would make an F16 scale NaN.
        for (code_byte, input_value) in [(0xFF, 1.0), (0xFF, -1.0), (0x80, -1.0), (0x7F, 1.0), (0x00, 1.0), (0xFF, 0.0)]
        {
            let mut product = Product::generate_random(tensor_type, 1, 256, 1);
            let mut weights = [0.0; 256];
            for index in 0..product.source_rows.len() {
                let previous = std::mem::replace(&mut product.source_rows[index], code_byte);
                tensor_type.dequantize_row(&product.source_rows, &mut weights);
                if weights.iter().any(|weight| !weight.is_finite()) {
                    product.source_rows[index] = previous;
                }
            }
            // Equal values; the bound of a pair's sum, which rounds to 128; and that of an octet, which rounds to 251.
            let octets = [
                [1.0; 8],
                [1.0, 1.0, 0.0, 0.0, 1.0, 0.875, 0.0, 0.0],
                [31.6, 31.6, 31.6, 31.6, 31.6, 31.6, 31.6, 26.8],
            ];
            for octet in octets {
                for (column, value) in product.values.iter_mut().enumerate() {
                    *value = input_value * octet[column % 16 / 4 * 2 + column % 2];
                }
                if octet[0] == 1.0 {
                    product.assert_accurate(Isa::Scalar, 0.008);
                }
                let expected = product.multiply_groups(Isa::Scalar, 0..1, None);
                for isa in Isa::list_supported() {
                    assert_eq!(product.multiply_groups(isa, 0..1, None), expected, "{isa}, {tensor_type}, {octet:?}");
                    product.assert_accurate_after_rounding(isa, 1e-5);
                }
            }
        }
    }
}

#[test]
fn a_nan_input_reaches_every_output() {
    for isa in Isa::list_supported() {
        let mut product = Product::generate_random(TensorType::Q8_0, 3, 64, 1);
        product.values[37] = f32::NAN;
        assert!(product.multiply_groups(isa, 0..1, None).iter().all(|result| result.is_nan()), "{isa}");
    }
}

#[test]
fn packed_matrices_take_their_file_size() {
    for tensor_type in TensorType::ALL {
        let shape = MatrixShape::new(tensor_type, GROUP_ROWS, 256).unwrap();
        let extra_bytes = if tensor_type == TensorType::IQ4_XS { 2 } else { 0 };
        assert_eq!(shape.get_packed_bytes(), GROUP_ROWS * (shape.get_source_row_bytes() + extra_bytes));
    }
}

#[test]
fn invalid_shapes_are_refused() {
    assert!(matches!(MatrixShape::new(TensorType::Q4_K, 1, 576), Err(ShapeError::ColumnCount { .. })));
    assert!(matches!(MatrixShape::new(TensorType::F32, 1, 0), Err(ShapeError::ColumnCount { .. })));
    assert!(matches!(MatrixShape::new(TensorType::F32, 0, 1), Err(ShapeError::MatrixSize { .. })));
    assert!(matches!(MatrixShape::new(TensorType::F32, usize::MAX / 64, 64), Err(ShapeError::MatrixSize { .. })));
}

/// Every tile size, and batches on both sides of the limits for unpacking first, for strips and for one pass.
#[test]
fn every_batch_size_gives_the_bits_of_single_rows() {
    for tensor_type in TensorType::ALL {
        let minimum_column_count: usize = if tensor_type == TensorType::Q8_0 { 3104 } else { 288 };
        let column_count = minimum_column_count.next_multiple_of(tensor_type.get_block_columns());
        let product = Product::generate_random(tensor_type, GROUP_ROWS + 1, column_count, 7);
        let rows: Vec<Vec<f32>> = (0..7).map(|row| product.multiply_groups(Isa::Scalar, 0..2, Some(&[row]))).collect();
        for batch_size in (1..=17).chain([80, 81, 512, 513]) {
            let row_indices: Vec<u32> = (0..7).cycle().take(batch_size).collect();
            let expected: Vec<f32> = row_indices.iter().flat_map(|&row| rows[row as usize].clone()).collect();
            for isa in Isa::list_supported() {
                let results = product.multiply_groups(isa, 0..2, Some(&row_indices));
                assert_eq!(get_bits(&results), get_bits(&expected), "{isa}, {tensor_type}, batch_size {batch_size}");
            }
        }
    }
}

/// The scales give terms that round to zero, that fit 22 bits, that straddle that limit, and that exceed 32 bits.
#[test]
fn terms_are_the_rounded_products_with_ranges_of_columns_in_every_batch_size() {
    for (tensor_type, minimum_term_columns) in
        TensorType::ALL.into_iter().flat_map(|type_| [(type_, 96_usize), (type_, 300)])
    {
        let minimum_column_count: usize = if tensor_type == TensorType::Q8_0 { 3104 } else { 530 };
        let [column_count, term_columns] = [minimum_column_count, minimum_term_columns]
            .map(|count| count.next_multiple_of(tensor_type.get_block_columns()));
        let (product, width) = (Product::generate_random(tensor_type, GROUP_ROWS + 1, column_count, 7), GROUP_ROWS + 1);
        let terms = Vec::from_iter((0..column_count).step_by(term_columns).map(|start| {
            product.select_columns(start..column_count.min(start + term_columns)).multiply_groups(
                Isa::Scalar,
                0..2,
                None,
            )
        }));
        let largest = terms.iter().flatten().fold(0.0, |largest, term| term.abs().max(largest));
        let scales = [0.7, 1e3, 1e5, 4e6, 9e6, 1e13, -3e6].map(|scale| scale / largest);
        for batch_size in (1..=17).chain([81, 513]) {
            let row_indices: Vec<u32> = (0..7).cycle().skip(batch_size).take(batch_size).collect();
            let targets = Vec::from_iter(
                row_indices
                    .iter()
                    .zip(0..)
                    .map(|(&row, index)| TermTarget { row: index % 11, scale: scales[row as usize] }),
            );
            let mut expected = vec![0; 11 * width];
            for (term, (&input_row, target)) in
                terms.iter().flat_map(|term| std::iter::repeat(term).zip(row_indices.iter().zip(&targets)))
            {
                for (sum, &value) in
                    expected[target.row as usize * width..][..width].iter_mut().zip(&term[input_row as usize * width..])
                {
                    *sum += (f64::from(value) * f64::from(target.scale)).round_ties_even() as i64;
                }
            }
            for isa in Isa::list_supported().filter(|&isa| isa != Isa::Scalar || batch_size <= 7) {
                let (sums, invalid_rows) = product.add_terms(isa, term_columns, &row_indices, &targets, 11);
                assert_eq!(
                    sums, expected,
                    "{isa}, {tensor_type}, term_columns {term_columns}, batch_size {batch_size}"
                );
                assert_eq!(invalid_rows, [false; 11]);
            }
        }
    }
}

#[test]
fn terms_round_ties_to_even_and_only_rows_with_nan_or_overflow_are_invalid() {
    let limit = TERM_LIMIT as f32;
    let values = [
        0.5,
        1.5,
        -2.5,
        4_194_303.5,
        -4_194_304.5,
        4_194_304.5,
        limit.next_down(),
        limit,
        -limit,
        f32::INFINITY,
        f32::NAN,
    ];
    let expected = [0, 2, -2, 4_194_304, -4_194_304, 4_194_304, limit.next_down() as i64];
    let shape = MatrixShape::new(TensorType::F32, 1, 1).unwrap();
    let product = Product { shape, source_rows: 1.0_f32.to_le_bytes().to_vec(), values: values.to_vec() };
    let row_indices = Vec::from_iter(0..values.len() as u32);
    let targets = Vec::from_iter(row_indices.iter().map(|&row| TermTarget { row, scale: 1.0 }));
    for isa in Isa::list_supported() {
        let (sums, invalid_rows) = product.add_terms(isa, 1, &row_indices, &targets, values.len());
        assert_eq!(sums[..expected.len()], expected, "{isa}");
        assert_eq!(invalid_rows, Vec::from_iter((0..values.len()).map(|row| row >= expected.len())), "{isa}");
    }
}

proptest! {
    #![proptest_config(create_config(12))]

    #[test]
    fn bits_do_not_depend_on_instruction_set_batch_or_split(
        row_count in 1usize..100,
        minimum_column_count in 1usize..600,
        row_indices in prop::collection::vec(0u32..9, 1..40),
        first_group in 0usize..4,
    ) {
        for tensor_type in TensorType::ALL {
            let column_count = minimum_column_count.next_multiple_of(tensor_type.get_block_columns());
            let product = Product::generate_random(tensor_type, row_count, column_count, 9);
            let group_count = product.shape.get_group_count();
            let first_group = first_group % group_count;
            let all_results = product.multiply_groups(Isa::Scalar, 0..group_count, None);
            let mut expected = Vec::new();
            for &index in &row_indices {
                expected.extend(vec![f32::NAN; first_group * GROUP_ROWS]);
                expected.extend(&all_results[index as usize * row_count..][first_group * GROUP_ROWS..row_count]);
            }
            for isa in Isa::list_supported() {
                for input_count in [1, row_indices.len().min(2 + row_count % 5), row_indices.len()] {
                    let actual =
                        product.multiply_groups(isa, first_group..group_count, Some(&row_indices[..input_count]));
                    prop_assert_eq!(get_bits(&actual), get_bits(&expected[..actual.len()]), "{} {}", isa, tensor_type);
                }
            }
        }
    }
}
