//! Loading a shard into the kernels' packed format.

use crate::EngineError;
use crate::arena::{allocate_buffer, reserve_buffer};
use crate::encoder::{text::TextLayers, vision::VisionTower};
use crate::layout::{ShardLayout, Storage};
use crate::slices::LayerSlices;
use layerpool_kernels::{GROUP_ROWS, Isa, MatrixShape};
use layerpool_model::ModelHeader;
use layerpool_platform::HugePageBuffer;
use layerpool_types::{ByteSelection, ShardKey, Share};
use parking_lot::Mutex;
use std::io::{self, Read};
use std::sync::Arc;

/// The weights of one shard in memory. They are immutable and valid for every instruction set.
pub struct LoadedShard {
    pub(crate) layout: ShardLayout,
    pub(crate) weights: HugePageBuffer,
    pub(crate) tower: Option<Arc<VisionTower>>,
    /// Shared and charged like the weights. `None` while a pass has it.
    pub(crate) encoder_workspace: Mutex<Option<HugePageBuffer>>,
}

impl LoadedShard {
    pub fn get_key(&self) -> ShardKey {
        self.layout.key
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
    read_tensors(header, &layout, isa, reader, &mut weights)
        .map_err(|source| EngineError::ShardRead { key, source })?;
    let tower = VisionTower::find_in_shard(&header.config, &layout)?.map(Arc::new);
    let text_bytes = TextLayers::find_in_shard(&header.config, &layout)?.map(|layers| layers.count_workspace_bytes());
    let workspace =
        tower.as_ref().map(|tower| tower.count_workspace_bytes()).or(text_bytes).map(reserve_buffer).transpose()?;
    Ok(LoadedShard { layout, weights, tower, encoder_workspace: Mutex::new(workspace) })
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

/// `reader` has only the bytes that the layout's slices select.
fn read_tensors(
    header: &ModelHeader,
    layout: &ShardLayout,
    isa: Isa,
    reader: &mut dyn Read,
    weights: &mut [u8],
) -> io::Result<()> {
    let mut buffer = vec![0; count_read_buffer_bytes(header, layout)];
    for (info, storage) in &layout.tensors {
        match storage {
            Storage::Table => reader.read_exact(&mut weights[..info.byte_count as usize])?,
            Storage::Vector(vector) => {
                let source = &mut buffer[..info.byte_count as usize];
                reader.read_exact(source)?;
                let destination = &mut weights[vector.offset..][..vector.length * size_of::<f32>()];
                info.tensor_type.dequantize_row(source, bytemuck::cast_slice_mut(destination));
            }
            Storage::Matrix(matrix) => match layout.slices.find_column_slices(&info.name) {
                Some(slices) => {
                    let parts = (0..slices.matrix_count).map(|index| matrix.join_terms(slices.get_stack_range(index)));
                    for part in parts.flatten() {
                        read_matrix(
                            isa,
                            reader,
                            &mut buffer,
                            part.shape,
                            |group| part.get_group_offset(group),
                            weights,
                        )?;
                    }
                }
                None => {
                    for first_group in (0..matrix.count).map(|index| index * matrix.shape.get_group_count()) {
                        let get_offset = |group| matrix.get_group_offset(first_group + group);
                        read_matrix(isa, reader, &mut buffer, matrix.shape, get_offset, weights)?;
                    }
                }
            },
        }
    }
    match io::copy(&mut reader.take(1), &mut io::sink())? {
        0 => Ok(()),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "the shard is longer than its tensors")),
    }
}

/// Packs one matrix of `shape`, whose groups lie at `get_offset`.
fn read_matrix(
    isa: Isa,
    reader: &mut dyn Read,
    buffer: &mut [u8],
    shape: MatrixShape,
    get_offset: impl Fn(usize) -> usize,
    weights: &mut [u8],
) -> io::Result<()> {
    for group in 0..shape.get_group_count() {
        let row_count = GROUP_ROWS.min(shape.get_row_count() - group * GROUP_ROWS);
        let source = &mut buffer[..row_count * shape.get_source_row_bytes()];
        reader.read_exact(source)?;
        shape.pack_group(isa, source, &mut weights[get_offset(group)..][..shape.get_group_bytes()]);
    }
    Ok(())
}
