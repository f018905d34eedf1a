//! Loading a shard into the kernels' packed format.

use crate::EngineError;
use crate::arena::{allocate_buffer, reserve_buffer};
use crate::encoder::{text::TextLayers, vision::VisionTower};
use crate::layout::{ShardLayout, Storage};
use layerpool_kernels::{GROUP_ROWS, Isa};
use layerpool_model::ModelHeader;
use layerpool_platform::HugePageBuffer;
use layerpool_types::ShardKey;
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

/// Reads `reader` to its end, holding one group of matrix rows at a time besides the result.
pub fn load_shard(
    header: &ModelHeader,
    key: ShardKey,
    isa: Isa,
    reader: &mut dyn Read,
) -> Result<LoadedShard, EngineError> {
    let layout = ShardLayout::new(header, key)?;
    let mut weights = allocate_buffer(layout.byte_count)?;
    read_tensors(&layout, isa, reader, &mut weights).map_err(|source| EngineError::ShardRead { key, source })?;
    let tower = VisionTower::find_in_shard(&header.config, &layout)?.map(Arc::new);
    let text_bytes = TextLayers::find_in_shard(&header.config, &layout)?.map(|layers| layers.count_workspace_bytes());
    let workspace =
        tower.as_ref().map(|tower| tower.count_workspace_bytes()).or(text_bytes).map(reserve_buffer).transpose()?;
    Ok(LoadedShard { layout, weights, tower, encoder_workspace: Mutex::new(workspace) })
}

fn read_tensors(layout: &ShardLayout, isa: Isa, reader: &mut dyn Read, weights: &mut [u8]) -> io::Result<()> {
    let mut buffer = vec![0; layout.count_read_buffer_bytes()];
    for (info, storage) in &layout.tensors {
        match storage {
            Storage::Table => reader.read_exact(&mut weights[..info.byte_count as usize])?,
            Storage::Vector(vector) => {
                let source = &mut buffer[..info.byte_count as usize];
                reader.read_exact(source)?;
                let destination = &mut weights[vector.offset..][..vector.length * size_of::<f32>()];
                info.tensor_type.dequantize_row(source, bytemuck::cast_slice_mut(destination));
            }
            Storage::Matrix(matrix) => {
                let shape = matrix.shape;
                let first_rows = (0..shape.get_row_count()).step_by(GROUP_ROWS).cycle();
                for (group_index, first_row) in (0..matrix.count * shape.get_group_count()).zip(first_rows) {
                    let row_count = GROUP_ROWS.min(shape.get_row_count() - first_row);
                    let source = &mut buffer[..row_count * shape.get_source_row_bytes()];
                    reader.read_exact(source)?;
                    let group = &mut weights[matrix.get_group_offset(group_index)..][..shape.get_group_bytes()];
                    shape.pack_group(isa, source, group);
                }
            }
        }
    }
    match io::copy(&mut reader.take(1), &mut io::sink())? {
        0 => Ok(()),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "the shard is longer than its tensors")),
    }
}
