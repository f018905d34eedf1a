//! Loading a shard into the kernels' packed format.

use crate::arena::{allocate_buffer, reserve_buffer};
use crate::encoder::{text::TextLayers, vision::VisionTower};
use crate::layout::{EXPERT_MATRICES, Matrix, ShardLayout, Storage};
use crate::shard_memory::ShardMemory;
use crate::slices::LayerSlices;
use crate::{EngineError, ExpertCache, ExpertSource, RangeOpener};
use layerpool_kernels::{GROUP_ROWS, Isa, MatrixShape};
use layerpool_model::{ModelHeader, TensorInfo};
use layerpool_platform::HugePageBuffer;
use layerpool_types::{ByteSelection, ShardKey, Share};
use parking_lot::Mutex;
use std::io::{self, Read};
use std::ops::Range;
use std::sync::Arc;

/// The weights of one shard in memory. They are valid for every instruction set.
pub struct LoadedShard {
    pub(crate) layout: ShardLayout,
    pub(crate) weights: Arc<ShardMemory>,
    /// Without one, `weights` never changes, and has each expert at its offset in the layout.
    pub(crate) expert_cache: Option<Arc<ExpertCache>>,
    pub(crate) tower: Option<Arc<VisionTower>>,
    /// Shared and charged like the weights. `None` while a pass has it.
    pub(crate) encoder_workspace: Mutex<Option<HugePageBuffer>>,
}

impl LoadedShard {
    pub fn get_key(&self) -> ShardKey {
        self.layout.key
    }

    pub fn get_expert_cache(&self) -> Option<&Arc<ExpertCache>> {
        self.expert_cache.as_ref()
    }

    fn new(header: &ModelHeader, layout: ShardLayout, weights: HugePageBuffer) -> Result<Self, EngineError> {
        let tower = VisionTower::find_in_shard(&header.config, &layout)?.map(Arc::new);
        let text_bytes =
            TextLayers::find_in_shard(&header.config, &layout)?.map(|layers| layers.count_workspace_bytes());
        let workspace =
            tower.as_ref().map(|tower| tower.count_workspace_bytes()).or(text_bytes).map(reserve_buffer).transpose()?;
        let weights = Arc::new(ShardMemory::new(weights, layout.count_pinned_bytes()));
        Ok(Self { layout, weights, expert_cache: None, tower, encoder_workspace: Mutex::new(workspace) })
    }
}

/// Reads the whole shard from `reader`, one group of matrix rows at a time, and keeps what `share` computes with.
/// `share` applies only to a layer and to the head.
pub fn load_shard(
    header: &ModelHeader,
    key: ShardKey,
    share: Share,
    isa: Isa,
    reader: &mut dyn Read,
) -> Result<LoadedShard, EngineError> {
    load_selected_bytes(header, key, share, isa, &mut select_share_bytes(header, key, share).filter_reader(reader))
}

/// The bytes of the shard `key` that `share` computes with.
pub fn select_share_bytes(header: &ModelHeader, key: ShardKey, share: Share) -> ByteSelection {
    LayerSlices::new(header, key, share).select_bytes(header.get_tensors(key))
}

/// Like `load_shard`, for a `reader` that has only the bytes of `select_share_bytes`.
pub fn load_selected_bytes(
    header: &ModelHeader,
    key: ShardKey,
    share: Share,
    isa: Isa,
    reader: &mut dyn Read,
) -> Result<LoadedShard, EngineError> {
    let layout = ShardLayout::new(header, key, share)?;
    let mut weights = allocate_buffer(layout.byte_count)?;
    read_tensors((header, &layout), &layout.tensors, isa, reader, &mut weights)
        .map_err(|source| EngineError::ShardRead { key, source })?;
    LoadedShard::new(header, layout, weights)
}

/// Like `load_selected_bytes`, but reads only what is not a routed expert, from `open_range`. The experts get a cache
/// over `source`, which starts to fill.
pub fn load_pinned_weights(
    header: &ModelHeader,
    (key, share): (ShardKey, Share),
    isa: Isa,
    open_range: &RangeOpener,
    source: ExpertSource,
) -> Result<LoadedShard, EngineError> {
    let layout = ShardLayout::new(header, key, share)?;
    let mut weights = allocate_buffer(layout.byte_count)?;
    let is_expert = |((info, _), _): &(&(TensorInfo, _), _)| EXPERT_MATRICES.contains(&info.name.as_str());
    let tensors = Vec::from_iter(layout.list_tensor_ranges().filter(|tensor| !is_expert(tensor)));
    for tensors in tensors.chunk_by(|(_, left), (_, right)| left.end == right.start) {
        let range = tensors[0].1.start..tensors[tensors.len() - 1].1.end;
        let tensors = tensors.iter().map(|(tensor, _)| *tensor);
        open_range(range)
            .and_then(|mut reader| read_tensors((header, &layout), tensors, isa, &mut reader, &mut weights))
            .map_err(|source| EngineError::ShardRead { key, source })?;
    }
    let shard = LoadedShard::new(header, layout, weights)?;
    Ok(LoadedShard { expert_cache: ExpertCache::new(&shard.layout, isa, shard.weights.clone(), source), ..shard })
}

/// The size of the buffer through which the shard of `layout` is read.
pub(crate) fn count_read_buffer_bytes(header: &ModelHeader, layout: &ShardLayout) -> usize {
    let sizes = header.get_tensors(layout.key).iter().map(|info| match layout.find_storage(&info.name) {
        Some(Storage::Vector(_)) => info.byte_count as usize,
        Some(Storage::Matrix(_)) => GROUP_ROWS * info.byte_count as usize / info.shape[1..].iter().product::<usize>(),
        Some(Storage::Table) | None => 0,
    });
    sizes.max().unwrap_or(0)
}

/// `reader` has exactly the selected bytes of `tensors`.
fn read_tensors<'a>(
    (header, layout): (&ModelHeader, &ShardLayout),
    tensors: impl IntoIterator<Item = &'a (TensorInfo, Storage)>,
    isa: Isa,
    reader: &mut dyn Read,
    weights: &mut [u8],
) -> io::Result<()> {
    let mut buffer = vec![0; count_read_buffer_bytes(header, layout)];
    for (info, storage) in tensors {
        match storage {
            Storage::Table => reader.read_exact(&mut weights[..info.byte_count as usize])?,
            Storage::Vector(vector) => {
                let source = &mut buffer[..info.byte_count as usize];
                reader.read_exact(source)?;
                let destination = &mut weights[vector.offset..][..vector.length * size_of::<f32>()];
                info.tensor_type.dequantize_row(source, bytemuck::cast_slice_mut(destination));
            }
            Storage::Matrix(matrix) => {
                let slices = layout.slices.find_column_slices(&info.name);
                for index in 0..slices.map_or(1, |slices| slices.matrix_count) {
                    let terms = slices.map_or(0..matrix.count, |slices| slices.get_stack_range(index));
                    for group in list_packed_groups(matrix, terms, slices.is_some()) {
                        let source = &mut buffer[..group.source_bytes];
                        reader.read_exact(source)?;
                        group.shape.pack_group(isa, source, &mut weights[group.get_memory_range()]);
                    }
                }
            }
        }
    }
    expect_end(reader)
}

pub(crate) fn expect_end(reader: &mut dyn Read) -> io::Result<()> {
    match io::copy(&mut reader.take(1), &mut io::sink())? {
        0 => Ok(()),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "the shard is longer than its tensors")),
    }
}

/// Rows of a matrix of `shape` that are read and packed together.
#[derive(Clone, Copy)]
pub(crate) struct PackedGroup {
    pub shape: MatrixShape,
    pub source_bytes: usize,
    offset: usize,
}

impl PackedGroup {
    pub fn get_memory_range(&self) -> Range<usize> {
        self.offset..self.offset + self.shape.get_group_bytes()
    }
}

/// The groups of the matrices `indexes` of `stack`, in the order of the shard's bytes. With `are_column_slices`, they
/// are the terms of one matrix.
pub(crate) fn list_packed_groups(
    stack: &Matrix,
    indexes: Range<usize>,
    are_column_slices: bool,
) -> impl Iterator<Item = PackedGroup> + use<> {
    let (matrix, indexes) = match are_column_slices.then(|| stack.join_terms(indexes.clone())).flatten() {
        Some(matrix) => (matrix, 0..1),
        None => (*stack, indexes),
    };
    let (shape, group_count) = (matrix.shape, matrix.shape.get_group_count());
    (indexes.start * group_count..indexes.end * group_count).map(move |group| {
        let row_count = GROUP_ROWS.min(shape.get_row_count() - group % group_count * GROUP_ROWS);
        PackedGroup {
            shape,
            source_bytes: row_count * shape.get_source_row_bytes(),
            offset: matrix.get_group_offset(group),
        }
    })
}
