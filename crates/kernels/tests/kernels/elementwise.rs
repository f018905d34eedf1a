use layerpool_kernels::samples::SampleGenerator;
use layerpool_kernels::*;

use crate::{assert_close, compute_dot, get_bits};

/// For several lengths, `kernel(isa, a, b)` must update `a` identically on every instruction set, and to within
/// `1e-6` (relative, above 1) of `compute_expected(a, b, index)`.
fn check_kernel(kernel: impl Fn(Isa, &mut [f32], &[f32]), compute_expected: impl Fn(&[f32], &[f32], usize) -> f64) {
    for length in [1, 3, 16, 68, 777] {
        let mut generator = SampleGenerator::new(length as u64);
        let (a, b) = (generator.generate_values(length, 100.0), generator.generate_values(length, 1.0));
        let run_kernel = |isa| {
            let mut results = a.clone();
            kernel(isa, &mut results, &b);
            results
        };
        let results = run_kernel(Isa::Scalar);
        for (index, &result) in results.iter().enumerate() {
            let expected = compute_expected(&a, &b, index);
            assert_close(result, expected, 1e-6 * expected.abs().max(1.0));
        }
        Isa::list_supported().for_each(|isa| assert_eq!(get_bits(&run_kernel(isa)), get_bits(&results), "{isa}"));
    }
}

#[test]
fn exp_is_accurate_and_saturates() {
    for step in -87_000..=88_000 {
        let x = step as f32 / 1000.0;
        assert_close(compute_exp(x), libm::exp(x.into()), 3e-7 * libm::exp(x.into()));
    }
    assert_eq!([f32::NEG_INFINITY, -87.8, 0.0, 88.5].map(compute_exp), [0.0, 0.0, 1.0, f32::INFINITY]);
    assert!(compute_exp(f32::NAN).is_nan());
}

#[test]
fn rms_norm_matches_double_precision() {
    check_kernel(
        |isa, output, weights| {
            let input = output.to_vec();
            apply_rms_norm(isa, &input, weights, 0.5, output)
        },
        |a, b, index| f64::from(a[index] * b[index]) / (compute_dot(a, a) / a.len() as f64 + 0.5).sqrt(),
    );
}

#[test]
fn normalized_heads_equal_the_norm_of_each_head() {
    let mut generator = SampleGenerator::new(4);
    let (heads, weights) = (generator.generate_values(19 * 48, 3.0), generator.generate_values(48, 1.0));
    let mut expected = heads.clone();
    for (head, output) in heads.chunks(48).zip(expected.chunks_mut(48)) {
        apply_rms_norm(Isa::Scalar, head, &weights, 0.5, output);
    }
    for isa in Isa::list_supported() {
        let mut actual = heads.clone();
        normalize_heads(isa, &mut actual, &weights, 0.5);
        assert_eq!(actual, expected, "{isa}");
    }
}

#[test]
fn silu_gate_matches_double_precision() {
    check_kernel(apply_silu_gate, |a, b, index| {
        f64::from(a[index] * b[index]) / (1.0 + libm::exp(-f64::from(a[index])))
    });
}

#[test]
fn softmax_matches_double_precision() {
    check_kernel(
        |isa, values, _| apply_softmax(isa, values),
        |a, _, index| 1.0 / a.iter().map(|&other| libm::exp(f64::from(other) - f64::from(a[index]))).sum::<f64>(),
    );
}

#[test]
fn scaled_sum_has_the_bits_of_scaled_additions() {
    for (isa, width) in Isa::list_supported().flat_map(|isa| [1, 64, 200].map(|width| (isa, width))) {
        let (values, scales) = (SampleGenerator::new(1).generate_values(4 * width, 2.0), [0.3, -1.7, 0.9]);
        let (mut actual, mut expected) = (vec![f32::NAN; width], vec![0.0; width]);
        sum_scaled(isa, &mut actual, &values, &scales);
        values.chunks(width).zip(scales).for_each(|(row, scale)| add_scaled(Isa::Scalar, &mut expected, row, scale));
        assert_eq!(actual, expected, "{isa}");
    }
}

#[test]
fn scaled_addition_matches_double_precision() {
    check_kernel(|isa, a, b| add_scaled(isa, a, b, 3.0), |a, b, index| f64::from(a[index]) + 3.0 * f64::from(b[index]));
}

#[test]
fn maximum_ignores_nan() {
    for isa in Isa::list_supported() {
        let mut values = [f32::NAN; 70];
        assert_eq!(find_maximum(isa, &values), f32::NEG_INFINITY);
        (values[3], values[67]) = (-2.0, -5.0);
        assert_eq!(find_maximum(isa, &values), -2.0);
    }
}

#[test]
fn rope_rotates_pairs_and_leaves_the_rest_of_each_head() {
    let (pair_count, head_width) = (21, 48);
    let frequencies: Vec<f32> = (0..pair_count).map(|index| 1.0 / (1 + index * index * index) as f32).collect();
    let input = SampleGenerator::new(1).generate_values(2 * head_width, 1.0);
    for (style, position) in [(RopeStyle::Interleaved, 7), (RopeStyle::Halves, 1_000_003)] {
        for isa in Isa::list_supported() {
            let (mut table, mut results) = (vec![0.0; 2 * pair_count], input.clone());
            fill_rope_table(isa, position, &frequencies, 1.5, &mut table);
            apply_rope(isa, style, &table, head_width, &mut results);
            for (head, results) in input.chunks(head_width).zip(results.chunks(head_width)) {
                for (pair, &frequency) in frequencies.iter().enumerate() {
                    let (i, j) =
                        if style == RopeStyle::Halves { (pair, pair + pair_count) } else { (2 * pair, 2 * pair + 1) };
                    let (sine, cosine) = libm::sincos(f64::from(position) * f64::from(frequency));
                    let (x, y) = (1.5 * f64::from(head[i]), 1.5 * f64::from(head[j]));
                    assert_close(results[i], x * cosine - y * sine, 1e-6);
                    assert_close(results[j], x * sine + y * cosine, 1e-6);
                }
                assert_eq!(results[2 * pair_count..], head[2 * pair_count..]);
            }
        }
    }
}

#[test]
fn pooling_matches_double_precision_for_any_instruction_set() {
    let mut generator = SampleGenerator::new(5);
    let rows = Vec::from_iter((0..128).map(|_| [1.0, 100.0, 3.0].map(|limit| generator.generate_values(48, limit))));
    let inputs = Vec::from_iter(rows.iter().map(|[values, gates, biases]| PoolInput { values, gates, biases }));
    let pool_inputs = |isa| {
        let mut output = vec![f32::NAN; 48];
        pool_rows(isa, &inputs, &mut output);
        output
    };
    for (column, actual) in pool_inputs(Isa::Scalar).into_iter().enumerate() {
        let weights = rows.iter().map(|[_, gates, biases]| libm::exp(f64::from(gates[column] + biases[column])));
        let sum: f64 = weights.clone().zip(&rows).map(|(weight, row)| weight * f64::from(row[0][column])).sum();
        assert_close(actual, sum / weights.sum::<f64>(), 1e-5);
    }
    Isa::list_supported().for_each(|isa| assert_eq!(get_bits(&pool_inputs(isa)), get_bits(&pool_inputs(Isa::Scalar))));
}
