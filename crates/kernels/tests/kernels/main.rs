//! Checks each kernel against plain `f64` arithmetic within a tolerance, and against the scalar kernel bit for bit.

mod attention;
mod delta_rule;
mod elementwise;
mod matrix;

use layerpool_kernels::{Isa, IsaError, TensorType};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

fn create_config(cases: u32) -> ProptestConfig {
    ProptestConfig { cases, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() }
}

fn get_bits(values: &[f32]) -> Vec<u32> {
    values.iter().map(|value| value.to_bits()).collect()
}

fn compute_dot(a: &[f32], b: &[f32]) -> f64 {
    a.iter().zip(b).map(|(&a, &b)| f64::from(a) * f64::from(b)).sum()
}

#[track_caller]
fn assert_close(actual: f32, expected: f64, tolerance: f64) {
    assert!((f64::from(actual) - expected).abs() <= tolerance, "{actual} is not within {tolerance} of {expected}");
}

#[test]
fn instruction_set_names_parse_only_where_supported() {
    for (text, isa) in [(" Scalar\n", Isa::Scalar), ("AVX2", Isa::Avx2), ("avx-512", Isa::Avx512), ("neon", Isa::Neon)]
    {
        assert_eq!(text.parse(), if isa.is_supported() { Ok(isa) } else { Err(IsaError::Unsupported(isa)) });
    }
    assert_eq!("sse".parse::<Isa>(), Err(IsaError::Unknown("sse".to_owned())));
}

#[test]
#[should_panic(expected = "does not support")]
fn an_unsupported_instruction_set_is_never_executed() {
    layerpool_kernels::find_maximum(if Isa::Neon.is_supported() { Isa::Avx2 } else { Isa::Neon }, &[1.0]);
}

#[test]
fn tensor_types_are_found_by_ggml_id() {
    for tensor_type in TensorType::ALL {
        assert_eq!(TensorType::from_ggml_id(tensor_type.get_ggml_id()), Some(tensor_type));
    }
    assert_eq!(TensorType::from_ggml_id(15), None);
    assert_eq!(TensorType::Q4_K.get_row_bytes(512), Some(288));
    assert_eq!(TensorType::Q4_K.get_row_bytes(576), None);
}
