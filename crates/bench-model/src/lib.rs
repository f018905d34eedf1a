//! The models of the chat benchmark. Random weights cannot be drafted, so a small real model is enlarged to a large
//! one's cost without a change of its function. See `journal/chat-benchmark.md`.

mod acceptance;
mod conversion;
mod replay;
#[cfg(test)]
mod tests;
mod widening;

pub use acceptance::{compute_acceptance, measure_outcomes, read_answers};
pub use conversion::convert_checkpoint;
pub use replay::build_replay;
pub use widening::{WideningOptions, widen_model};

use layerpool_kernels::TensorType;
use layerpool_model::StoredTensor;
use layerpool_model::bytes::Extent;

/// The values of `tensor` times `factor`, as F32.
fn convert_to_f32(tensor: &StoredTensor, factor: f32) -> anyhow::Result<StoredTensor> {
    let mut values = vec![0.0; tensor.shape.iter().product()];
    tensor.tensor_type.dequantize_row(&tensor.data.read_all("a tensor", u64::MAX)?, &mut values);
    let data = Extent::from_bytes(values.iter().flat_map(|value| (value * factor).to_le_bytes()).collect());
    Ok(StoredTensor { tensor_type: TensorType::F32, shape: tensor.shape.clone(), data })
}

/// The record at `index` of the result is the record at `get_source_index(index)` of `data`.
fn gather_records(
    data: &Extent,
    record_bytes: usize,
    record_count: usize,
    get_source_index: impl Fn(usize) -> usize + Send + Sync + 'static,
) -> Extent {
    let data = data.clone();
    Extent::from_records(record_bytes, record_count, move |index, record| {
        data.read_at((get_source_index(index) * record_bytes) as u64, record)
    })
}
