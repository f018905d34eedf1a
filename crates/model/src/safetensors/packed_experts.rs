//! Converts gpt-oss's experts to GGUF's layout while they are read. Their gate and up rows alternate, and
//! float matrices are transposed.

use crate::Result;
use crate::assembly::{StoredTensor, StoredTensors, count_tensor_bytes, require_shape};
use crate::bytes::Extent;
use crate::error::{invalid, require};

/// A record has as many rows as divide their number, up to this.
const MAX_RECORD_ROWS: usize = 96;

/// Removes the experts from `tensors`, and returns them under their GGUF names.
pub fn take_packed_experts(tensors: &mut StoredTensors, layer_count: usize) -> Result<StoredTensors> {
    let mut converted = StoredTensors::new();
    for layer in 0..layer_count {
        for (stem, roles) in [("gate_up_proj", &["gate", "up"][..]), ("down_proj", &["down"])] {
            let name = format!("model.layers.{layer}.mlp.experts.{stem}");
            let mut take_tensor = |suffix: &str| {
                let name = format!("{name}{suffix}");
                tensors.remove(&name).ok_or_else(|| invalid!("tensor {name:?} is missing"))
            };
            let matrices = take_tensor("_blocks").or_else(|_| transpose_matrices(&name, take_tensor("")?))?;
            get_stack_shape(&name, &matrices)?;
            let biases = take_tensor("_bias")?;
            require_shape(&format!("{name}_bias"), &biases, &matrices.shape[1..])?;
            require!(matrices.shape[1].is_multiple_of(roles.len()), "tensor {name:?} has an odd number of rows");
            for (index, role) in roles.iter().enumerate() {
                for (suffix, tensor, axis) in [("weight", &matrices, 1), ("bias", &biases, 0)] {
                    let part = select_rows(&name, tensor, axis, index, roles.len())?;
                    converted.insert(format!("blk.{layer}.ffn_{role}_exps.{suffix}"), part);
                }
            }
        }
    }
    Ok(converted)
}

fn transpose_matrices(name: &str, tensor: StoredTensor) -> Result<StoredTensor> {
    let [row_count, column_count, expert_count] = get_stack_shape(name, &tensor)?;
    let StoredTensor { tensor_type, data: source, .. } = tensor;
    let (element_bytes, record_rows) = (tensor_type.get_block_bytes(), choose_record_rows(row_count));
    let (row_bytes, expert_records) = (column_count * element_bytes, row_count / record_rows);
    let data = Extent::from_records(record_rows * row_bytes, expert_records * expert_count, move |record, output| {
        let (expert, first_row) = (record / expert_records, record % expert_records * record_rows);
        let mut bytes = vec![0; record_rows * element_bytes];
        for column in 0..column_count {
            let first_element = (expert * column_count + column) * row_count + first_row;
            source.read_at((first_element * element_bytes) as u64, &mut bytes)?;
            for (row, element) in output.chunks_exact_mut(row_bytes).zip(bytes.chunks_exact(element_bytes)) {
                row[column * element_bytes..][..element_bytes].copy_from_slice(element);
            }
        }
        Ok(())
    });
    Ok(StoredTensor { tensor_type, shape: vec![column_count, row_count, expert_count], data })
}

fn get_stack_shape(name: &str, tensor: &StoredTensor) -> Result<[usize; 3]> {
    let shape = &tensor.shape[..];
    shape.try_into().map_err(|_| invalid!("tensor {name:?} has the shape {shape:?}; expected three dimensions"))
}

/// Keeps every `stride`-th index of dimension `axis`, from `first_index`.
fn select_rows(
    name: &str,
    tensor: &StoredTensor,
    axis: usize,
    first_index: usize,
    stride: usize,
) -> Result<StoredTensor> {
    let StoredTensor { tensor_type, mut shape, data: source } = tensor.clone();
    let row_bytes = count_tensor_bytes(name, tensor_type, &shape[..=axis])? as usize / shape[axis];
    shape[axis] /= stride;
    let record_bytes = choose_record_rows(shape[axis]) * row_bytes;
    let record_count = (source.get_length() / (stride * record_bytes) as u64) as usize;
    let data = Extent::from_records(record_bytes, record_count, move |record, output| {
        let mut bytes = vec![0; stride * record_bytes];
        source.read_at((record * bytes.len()) as u64, &mut bytes)?;
        let rows = bytes.chunks_exact(row_bytes).skip(first_index).step_by(stride);
        output.chunks_exact_mut(row_bytes).zip(rows).for_each(|(output, row)| output.copy_from_slice(row));
        Ok(())
    });
    Ok(StoredTensor { tensor_type, shape, data })
}

fn choose_record_rows(row_count: usize) -> usize {
    (1..=MAX_RECORD_ROWS).rfind(|&count| row_count.is_multiple_of(count)).unwrap_or(1)
}
