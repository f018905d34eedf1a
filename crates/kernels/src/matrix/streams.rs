//! Products of few rows that read several groups at once (`journal/kernels-streams.md`).
//!
//! Zen 3 has few misses in flight for each stream, and its own prefetcher follows four better than software does one.

use bytemuck::Zeroable;

use super::quantized::{NO_PREFETCH, add_segment};
use super::segment::visit_blocks;
use super::terms::RowTerms;
use super::tiles::{Output, Product};
use super::{GROUP_ROWS, MatrixShape};
use crate::block_format::BlockFormat;
use crate::input::InputRows;
use crate::prefetch::{CacheLevel, Prefetcher};
use crate::simd::Simd;
use crate::tiling::{Aligned, with_constant_rows};
use crate::{InputBlock, Isa, TensorType};

pub const STREAM_COUNT: usize = 4;

/// The most input rows for which memory is the limit. Zero for the types that are slow to unpack, and for floats.
pub const fn get_row_limit(tensor_type: TensorType) -> usize {
    match BlockFormat::from_tensor_type(tensor_type) {
        Some(BlockFormat { stored_bits: 8, .. }) => 2,
        Some(BlockFormat { stored_bits: 4.., .. }) => 1,
        _ => 0,
    }
}

/// Zen 3 is the CPU of its family without AVX-512. Zen 5 reads four streams three times slower than one.
#[inline]
pub fn is_faster(shape: &MatrixShape, row_count: usize) -> bool {
    CacheLevel::get_fastest() == CacheLevel::Second
        && (1..=get_row_limit(shape.tensor_type)).contains(&row_count)
        && !Isa::Avx512.is_supported()
}

/// Multiplies the groups of `product` in sets of `STREAM_COUNT`, and leaves the remaining ones in `product.groups`.
#[inline(always)]
pub fn multiply_rows<S: Simd, const TYPE: u32>(simd: S, product: &mut Product, inputs: InputRows<InputBlock>) {
    while product.groups.len() >= STREAM_COUNT {
        with_constant_rows!(inputs.get_row_count(), |ROWS| {
            if const { ROWS > get_row_limit(TensorType::from_ggml_id(TYPE).unwrap()) } {
                unreachable!("row_count {ROWS} exceeds the limit of type {TYPE}");
            } else {
                simd.call_compiled(
                    #[inline(always)]
                    || multiply_groups::<S, TYPE, ROWS>(simd, product, inputs),
                )
            }
        });
        product.groups.start += STREAM_COUNT;
    }
}

#[inline(always)]
fn multiply_groups<S: Simd, const TYPE: u32, const ROWS: usize>(
    simd: S,
    product: &mut Product,
    inputs: InputRows<InputBlock>,
) {
    let format = const { BlockFormat::from_ggml_id(TYPE) };
    let block_bytes = format.get_packed_bytes();
    let group_bytes = product.shape.get_group_bytes();
    let packed = &product.packed[product.groups.start * group_bytes..][..STREAM_COUNT * group_bytes];
    let rows: [_; ROWS] = std::array::from_fn(|row| inputs.get_row(row));
    let mut sums = Aligned([[[0.0; GROUP_ROWS]; ROWS]; STREAM_COUNT]);
    let prefetcher = &mut Prefetcher::new(packed.as_ptr(), 1);
    for group in product.list_groups(1, 0).take(STREAM_COUNT) {
        (0..ROWS).for_each(|row| group.prefetch_output(&product.output, row));
    }
    let mut row_terms = [[RowTerms::zeroed(); ROWS]; STREAM_COUNT];
    let (block_count, term_blocks) = (group_bytes / block_bytes, product.term_size.byte_count / block_bytes);
    let mut term_end = term_blocks.min(block_count);
    for block_index in 0..block_count {
        visit_blocks::<S, TYPE, STREAM_COUNT>(
            simd,
            std::array::from_fn(|stream| &packed[stream * group_bytes + block_index * block_bytes..][..block_bytes]),
            #[inline(always)]
            |stream, index, segment| {
                let inputs = std::array::from_fn(|row| &rows[row][block_index * format.count_segments() + index]);
                add_segment::<S, TYPE, ROWS, NO_PREFETCH>(simd, segment, inputs, &mut sums.0[stream], prefetcher)
            },
        );
        if block_index + 1 == term_end
            && let Output::Terms(terms) = &product.output
        {
            for stream in 0..STREAM_COUNT {
                terms.round_tile(simd, 0, &sums.0[stream], &mut row_terms[stream]);
                sums.0[stream] = [[0.0; GROUP_ROWS]; ROWS];
            }
            term_end = block_count.min(term_end + term_blocks);
        }
    }
    for (stream, group) in (0..STREAM_COUNT).zip(product.list_groups(1, 0)) {
        match &mut product.output {
            Output::Floats(output) => group.write_tile(output, 0, sums.0[stream]),
            Output::Terms(terms) => terms.add_to_sums(simd, &group, 0, &row_terms[stream]),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::matrix::quantized::QuantizedKernel;
    use crate::matrix::terms::{SumRows, TermOutput, TermProduct, TermTarget};
    use crate::samples::{SampleGenerator, pack_matrix, quantize_rows};
    use crate::simd::dispatch;
    use crate::{MatrixInput, OutputRows, choose_block_stride, multiply_matrix};
    use std::sync::atomic::AtomicBool;

    /// Only one CPU model selects these kernels, so the test calls them directly.
    fn assert_equal_to_tiles<const TYPE: u32>() {
        let (tensor_type, output_count, column_count) =
            (TensorType::from_ggml_id(TYPE).unwrap(), 2 * STREAM_COUNT * GROUP_ROWS - 3, 512);
        let (shape, mut generator) =
            (&MatrixShape::new(tensor_type, output_count, column_count).unwrap(), SampleGenerator::new(1));
        let (packed, groups) =
            (&pack_matrix(Isa::Scalar, shape, &generator.generate_source_rows(shape)), 0..shape.get_group_count());
        for row_count in 1..=get_row_limit(tensor_type) {
            let (values, block_stride) =
                (&generator.generate_values(row_count * column_count, 4.0), choose_block_stride(column_count));
            let mut expected = vec![0.0; row_count * output_count];
            let input = MatrixInput {
                values,
                blocks: &quantize_rows(Isa::Scalar, values, column_count),
                block_stride,
                row_indices: None,
            };
            multiply_matrix(
                Isa::Scalar,
                shape,
                packed,
                groups.clone(),
                input,
                OutputRows::new(&mut expected, output_count),
            );
            for isa in Isa::list_supported() {
                let (blocks, mut actual) = (quantize_rows(isa, values, column_count), vec![f32::NAN; expected.len()]);
                let mut product = Product::new(
                    shape,
                    packed,
                    groups.clone(),
                    Output::Floats(OutputRows::new(&mut actual, output_count)),
                );
                dispatch!(isa, |simd| multiply_rows::<_, TYPE>(
                    simd,
                    &mut product,
                    InputRows::new(&blocks, block_stride, None)
                ));
                assert_eq!(actual, expected, "{isa}, {tensor_type}, row_count {row_count}");

                let input = MatrixInput { blocks: &blocks, ..input };
                let [actual, expected] = [true, false].map(|uses_streams| {
                    let (mut sums, invalid_rows) = (vec![0; 2 * output_count], [const { AtomicBool::new(false) }; 2]);
                    let targets = &[TermTarget { row: 1, scale: 50.0 }, TermTarget { row: 0, scale: 1e9 }];
                    let term_columns = 96_usize.next_multiple_of(tensor_type.get_block_columns());
                    let output = TermOutput { sums: SumRows::new(&mut sums, &invalid_rows), targets, term_columns };
                    let output = Output::Terms(TermProduct::new(isa, shape, input, output));
                    let mut product = Product::new(shape, packed, groups.clone(), output);
                    let rows = InputRows::new(&blocks, block_stride, None);
                    dispatch!(isa, |simd| if uses_streams {
                        multiply_rows::<_, TYPE>(simd, &mut product, rows)
                    } else {
                        product.compute_tiles::<_, QuantizedKernel<TYPE>>(simd, rows)
                    });
                    sums
                });
                assert_eq!(actual, expected, "terms, {isa}, {tensor_type}, row_count {row_count}");
            }
        }
    }

    #[test]
    fn streams_give_the_results_of_tiles() {
        assert_equal_to_tiles::<{ TensorType::Q8_0.get_ggml_id() }>();
        assert_equal_to_tiles::<{ TensorType::Q5_0.get_ggml_id() }>();
        assert_equal_to_tiles::<{ TensorType::Q4_K.get_ggml_id() }>();
        assert_equal_to_tiles::<{ TensorType::Q6_K.get_ggml_id() }>();
        assert_equal_to_tiles::<{ TensorType::MXFP4.get_ggml_id() }>();
    }
}
