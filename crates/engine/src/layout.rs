//! Where each tensor of a shard lies in memory. A layout is computed from the header alone.

use crate::EngineError;
use crate::arena::ALIGNMENT_BYTES;
use crate::slices::{LayerSlices, TensorSlices};
use layerpool_kernels::{GROUP_ROWS, MatrixShape};
use layerpool_model::{ModelHeader, TensorInfo};
use layerpool_types::{ShardKey, Share};
use std::ops::Range;

/// The matrices of the routed experts. They end a shard's memory, and are all that may be on disk only.
pub(crate) const EXPERT_MATRICES: [&str; 3] = ["ffn_gate_exps.weight", "ffn_up_exps.weight", "ffn_down_exps.weight"];

/// A layer's matrices in the order of their use, so that a pass reads ascending addresses. Vectors precede them,
/// except for the experts' biases and the table of each token's experts, of which a row reads few.
const MATRIX_ORDER: &[&str] = &[
    "hc_attn_fn",
    "attn_qkv",
    "attn_q",
    "attn_q_a",
    "attn_k",
    "attn_v",
    "ssm_beta",
    "ssm_alpha",
    "attn_gate",
    "ssm_f_a",
    "ssm_g_a",
    "ssm_f_b",
    "ssm_g_b",
    "attn_kv_a_mqa",
    "attn_kv",
    "attn_compressor_kv",
    "attn_compressor_gate",
    "indexer_compressor_kv",
    "indexer_compressor_gate",
    "indexer.attn_k",
    "indexer.proj",
    "indexer.attn_q_b",
    "attn_q_b",
    "attn_k_b",
    "attn_v_b",
    "attn_output",
    "attn_output_a",
    "attn_output_b",
    "ssm_out",
    "hc_ffn_fn",
    "ffn_gate",
    "ffn_up",
    "ffn_down",
    "ffn_gate_inp",
    "ffn_gate_shexp",
    "ffn_up_shexp",
    "ffn_down_shexp",
    "ffn_gate_exps",
    "ffn_up_exps",
    "ffn_down_exps",
    "output_hc_fn",
    "output",
];

/// The tensors that are vectors although they have several dimensions.
const VECTOR_SUFFIXES: &[&str] = &[
    ".bias",
    "_tid2eid.weight",
    "_conv1d.weight",
    "_conv1d_q.weight",
    "_conv1d_k.weight",
    "_conv1d_v.weight",
    "_ape.weight",
    "_inp_shexp.weight",
];

/// A vector, converted to `f32`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Vector {
    pub offset: usize,
    pub length: usize,
}

impl Vector {
    pub fn get_values<'a>(&self, weights: &'a [u8]) -> &'a [f32] {
        bytemuck::cast_slice(&weights[self.offset..][..self.length * size_of::<f32>()])
    }
}

/// `count` packed matrices of one shape, one after another: one for each term or head, or just one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Matrix {
    pub offset: usize,
    pub shape: MatrixShape,
    pub count: usize,
    /// Exceeds the size of a group where the groups of a gate and an up matrix alternate, as one stream.
    pub group_stride: usize,
}

impl Matrix {
    pub fn new(offset: usize, shape: MatrixShape, count: usize) -> Self {
        Self { offset, shape, count, group_stride: shape.get_group_bytes() }
    }

    /// Reads one matrix as a stack of `count`, each of which has whole groups.
    pub fn split_rows(self, count: usize) -> Result<Self, EngineError> {
        let Self { offset, shape, .. } = self;
        let part = MatrixShape::new(shape.get_tensor_type(), shape.get_row_count() / count, shape.get_column_count())?;
        assert_eq!(count * part.get_packed_bytes(), shape.get_packed_bytes());
        Ok(Self::new(offset, part, count))
    }

    /// In a stack of column slices, the held terms of one output or down matrix are packed as one matrix, which this
    /// returns. `stack_range` is from `BlockSlices::get_stack_range`. `None` if it is empty.
    pub fn join_terms(&self, stack_range: Range<usize>) -> Option<Self> {
        let column_count = stack_range.len() * self.shape.get_column_count();
        let shape = MatrixShape::new(self.shape.get_tensor_type(), self.shape.get_row_count(), column_count).ok()?;
        Some(Self::new(self.offset + stack_range.start * self.shape.get_packed_bytes(), shape, 1))
    }

    /// The matrix of `rows`, which start with a group. `None` if they are empty.
    pub fn select_rows(&self, rows: Range<usize>) -> Option<Self> {
        let shape = MatrixShape::new(self.shape.get_tensor_type(), rows.len(), self.shape.get_column_count()).ok()?;
        Some(Self::new(self.get_group_offset(rows.start / GROUP_ROWS), shape, 1))
    }

    /// `group` counts through all matrices of the stack.
    pub fn get_group_offset(&self, group: usize) -> usize {
        self.offset + group * self.group_stride
    }

    /// Not for a gate or up matrix, whose groups are not contiguous.
    pub fn get_packed<'a>(&self, weights: &'a [u8], index: usize) -> &'a [u8] {
        let packed_bytes = self.shape.get_packed_bytes();
        &weights[self.offset + index * packed_bytes..][..packed_bytes]
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Storage {
    Vector(Vector),
    Matrix(Matrix),
    /// The embedding table keeps the file format, because it is read one row at a time.
    Table,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct ShardLayout {
    pub key: ShardKey,
    /// Empty if shares do not divide the shard.
    pub slices: LayerSlices,
    /// The parts that `slices` selects, with their own shapes and sizes, in the order of the shard's bytes.
    pub tensors: Vec<(TensorInfo, Storage)>,
    pub byte_count: usize,
}

impl ShardLayout {
    /// `share` applies only to a layer and to the head.
    pub fn new(header: &ModelHeader, key: ShardKey, share: Share) -> Result<Self, EngineError> {
        let slices = LayerSlices::new(header, key, share);
        let select_part = |info| TensorSlices::new(&slices, info).describe_part().map(|part| (part, Storage::Table));
        let mut tensors: Vec<_> = header.get_tensors(key).iter().filter_map(select_part).collect();
        if tensors.is_empty() {
            return Err(EngineError::InvalidArgument(format!("model {} has no weight shard {key:?}", header.name)));
        }
        let mut memory_order: Vec<_> = tensors.iter_mut().collect();
        memory_order.sort_by_key(|(info, _)| {
            let index = MATRIX_ORDER.iter().position(|&name| info.name.strip_suffix(".weight") == Some(name));
            let is_rarely_read = info.name.ends_with("_exps.bias") || info.name.ends_with("_tid2eid.weight");
            (EXPERT_MATRICES.contains(&info.name.as_str()), is_rarely_read, index)
        });
        let mut offset = 0;
        for (info, storage) in &mut memory_order {
            let byte_count = match *info.shape {
                [_, _] if info.name == "token_embd.weight" => info.byte_count as usize,
                _ if info.shape.len() == 1 || VECTOR_SUFFIXES.iter().any(|suffix| info.name.ends_with(suffix)) => {
                    let length = info.shape.iter().product();
                    *storage = Storage::Vector(Vector { offset, length });
                    length * size_of::<f32>()
                }
                [column_count, row_count] | [column_count, row_count, _] => {
                    let shape = MatrixShape::new(info.tensor_type, row_count, column_count)?;
                    let count = info.shape.get(2).copied().unwrap_or(1);
                    *storage = Storage::Matrix(Matrix::new(offset, shape, count));
                    shape.get_packed_bytes() * count
                }
                _ => return Err(EngineError::UnsupportedModel(format!("{} has shape {:?}", info.name, info.shape))),
            };
            offset += byte_count.next_multiple_of(ALIGNMENT_BYTES);
        }
        for index in 1..memory_order.len() {
            if let [(info, Storage::Matrix(gate)), (_, Storage::Matrix(up))] = &mut memory_order[index - 1..=index]
                && info.name.starts_with("ffn_gate")
                && info.name != "ffn_gate_inp.weight"
            {
                up.offset = gate.offset + gate.group_stride;
                gate.group_stride += up.group_stride;
                up.group_stride = gate.group_stride;
            }
        }
        Ok(Self { key, slices, tensors, byte_count: offset })
    }

    /// Each tensor with its range among the selected bytes of the shard.
    pub fn list_tensor_ranges(&self) -> impl Iterator<Item = (&(TensorInfo, Storage), Range<u64>)> {
        self.tensors.iter().scan(0, |end, tensor| {
            *end += tensor.0.byte_count;
            Some((tensor, *end - tensor.0.byte_count..*end))
        })
    }

    /// The size of the memory before the routed experts.
    pub fn count_pinned_bytes(&self) -> usize {
        self.find_matrix(EXPERT_MATRICES[0]).map_or(self.byte_count, |matrix| matrix.offset)
    }

    pub fn find_storage(&self, name: &str) -> Option<Storage> {
        self.tensors.iter().find(|(info, _)| info.name == name).map(|(_, storage)| *storage)
    }

    pub fn find_vector(&self, name: &str) -> Option<Vector> {
        if let Storage::Vector(vector) = self.find_storage(name)? { Some(vector) } else { None }
    }

    pub fn find_matrix(&self, name: &str) -> Option<Matrix> {
        if let Storage::Matrix(matrix) = self.find_storage(name)? { Some(matrix) } else { None }
    }

    pub fn require_vector(&self, name: &str) -> Result<Vector, EngineError> {
        self.find_vector(name).ok_or_else(|| self.describe_missing_tensor(name))
    }

    pub fn require_matrix(&self, name: &str) -> Result<Matrix, EngineError> {
        self.find_matrix(name).ok_or_else(|| self.describe_missing_tensor(name))
    }

    fn describe_missing_tensor(&self, name: &str) -> EngineError {
        EngineError::UnsupportedModel(format!("shard {:?} has no tensor {name}", self.key))
    }

    /// The size of the vectors, which start the shard.
    pub fn count_vector_bytes(&self) -> usize {
        let get_offset = |(_, storage): &(_, Storage)| {
            if let Storage::Matrix(matrix) = storage { Some(matrix.offset) } else { None }
        };
        self.tensors.iter().filter_map(get_offset).min().unwrap_or(0)
    }
}
