//! The paged keys and values of a stage.

use crate::arena::reserve_buffer;
use crate::batch::BatchRow;
use crate::error::ensure_argument;
use crate::rows::Rows;
use crate::{ComputePool, EngineError};
use layerpool_kernels::{KvPages, KvShape, PAGE_POSITIONS, store_position};
use layerpool_model::ModelConfig;
use layerpool_platform::HugePageBuffer;
use std::io::{Read, Write};

const _: () = assert!(PAGE_POSITIONS == layerpool_types::PAGE_TOKENS as usize);

/// Up to this many pairs of a row and a KV head are stored by the caller alone.
const MAX_SERIAL_STORES: usize = 8;

/// What one layer caches for each position, and how many query heads read it.
#[derive(Clone, Copy)]
pub(crate) struct KvGeometry {
    pub shape: KvShape,
    pub key_width: usize,
    pub value_width: usize,
    pub kv_head_count: usize,
    pub heads_per_kv_head: usize,
}

impl KvGeometry {
    pub fn from_config(config: &ModelConfig) -> Result<Self, EngineError> {
        let shape = match &config.latent_attention {
            Some(latent) => KvShape::with_latent_keys(latent.kv_rank, 2 * config.rope.frequencies.len())?,
            None => KvShape::new(config.key_size, config.value_size)?,
        };
        Ok(Self {
            shape,
            key_width: shape.get_key_width(),
            value_width: shape.get_value_width(),
            kv_head_count: config.kv_head_count,
            heads_per_kv_head: config.head_count / config.kv_head_count,
        })
    }

    pub fn count_heads(&self) -> usize {
        self.kv_head_count * self.heads_per_kv_head
    }

    /// The values in the partial result of one KV head and chunk.
    pub fn get_partial_length(&self) -> usize {
        self.shape.get_partial_length(self.heads_per_kv_head)
    }

    /// Bytes of one page in one layer.
    pub fn count_page_bytes(&self) -> usize {
        self.kv_head_count * self.shape.get_page_bytes()
    }
}

/// An operation on one KV page in all layers of a stage. A buffer has `StageModel::get_layer_page_bytes` opaque bytes
/// for each layer, which are valid for that layer in any stage of the same model and numerics version.
pub enum PageAccess<'a> {
    Clear,
    Export(&'a mut [u8]),
    Import(&'a [u8]),
}

/// Ordered by layer and KV head, so that attention over consecutive pages reads consecutive addresses.
pub(crate) struct KvCache {
    memory: HugePageBuffer,
    pub geometry: KvGeometry,
    page_count: usize,
}

impl KvCache {
    pub fn new(geometry: KvGeometry, layer_count: usize, page_count: usize) -> Result<Self, EngineError> {
        let memory =
            reserve_buffer(geometry.count_page_bytes().saturating_mul(layer_count).saturating_mul(page_count))?;
        Ok(Self { memory, geometry, page_count })
    }

    /// `layer_index` counts from the stage's first layer.
    pub fn get_layer(&mut self, layer_index: usize) -> LayerCache<'_> {
        let head_bytes = self.page_count * self.geometry.shape.get_page_bytes();
        let layer_bytes = self.geometry.kv_head_count * head_bytes;
        let memory = &mut self.memory[layer_index * layer_bytes..][..layer_bytes];
        LayerCache { heads: Rows::new(memory, self.geometry.kv_head_count, head_bytes), geometry: self.geometry }
    }

    /// The parts of `page`, ordered by layer and KV head.
    fn list_page_parts(&mut self, page: usize) -> impl Iterator<Item = &mut [u8]> {
        let parts = self.geometry.shape.locate_page(page, self.page_count);
        let heads = self.memory.chunks_exact_mut(self.page_count * self.geometry.shape.get_page_bytes());
        heads.flat_map(move |head| head.get_disjoint_mut(parts.clone()).expect("page is below page_count"))
    }

    pub fn access_page(&mut self, page: usize, access: PageAccess) -> Result<(), EngineError> {
        let page_count = self.page_count;
        ensure_argument!(page < page_count, "page {page} is not below page_count {page_count}");
        let page_bytes = self.memory.len() / page_count;
        let check_length = |length: usize| {
            ensure_argument!(length == page_bytes, "a page buffer has {length} bytes; expected {page_bytes}");
            Ok(())
        };
        let parts = self.list_page_parts(page);
        match access {
            PageAccess::Clear => parts.for_each(|part| part.fill(0)),
            PageAccess::Export(mut bytes) => {
                check_length(bytes.len())?;
                parts.for_each(|part| bytes.write_all(part).expect("the length was checked"));
            }
            PageAccess::Import(mut bytes) => {
                check_length(bytes.len())?;
                parts.for_each(|part| bytes.read_exact(part).expect("the length was checked"));
            }
        }
        Ok(())
    }

    pub fn copy_page(&mut self, source_page: usize, destination_page: usize) {
        let (shape, page_count) = (self.geometry.shape, self.page_count);
        for head in self.memory.chunks_exact_mut(page_count * shape.get_page_bytes()) {
            let [sources, destinations] =
                [source_page, destination_page].map(|page| shape.locate_page(page, page_count));
            for (source, destination) in sources.into_iter().zip(destinations) {
                head.copy_within(source, destination.start);
            }
        }
    }
}

pub(crate) struct LayerCache<'a> {
    /// One row of all pages for each KV head.
    heads: Rows<'a, u8>,
    pub geometry: KvGeometry,
}

impl LayerCache<'_> {
    /// Stores every row's keys and values. A row of `values` may be wider than its heads.
    pub fn store_rows(&mut self, pool: &mut ComputePool, rows: &[BatchRow], keys: &Rows<f32>, values: &Rows<f32>) {
        let (isa, heads) = (pool.get_isa(), &self.heads);
        let KvGeometry { shape, key_width, value_width, kv_head_count, .. } = self.geometry;
        let store_head = |kv_head: usize| {
            // SAFETY: the cache is borrowed exclusively, and this closure is called once for each KV head.
            let pages = unsafe { heads.get_part(kv_head, 0..heads.get_width()) };
            for (row_index, row) in rows.iter().enumerate() {
                let key = &keys.get_row(row_index)[kv_head * key_width..][..key_width];
                let value = &values.get_row(row_index)[kv_head * value_width..][..value_width];
                let index = row.page as usize * PAGE_POSITIONS + row.position as usize % PAGE_POSITIONS;
                store_position(isa, shape, pages, index, key, value);
            }
        };
        if rows.len() * kv_head_count <= MAX_SERIAL_STORES {
            (0..kv_head_count).for_each(store_head);
        } else {
            pool.run_exclusive_tasks(kv_head_count, &store_head);
        }
    }

    /// The part of `page` that attention reads at any distance.
    pub fn get_main_part(&self, kv_head: usize, page: u32) -> &[u8] {
        let (shape, memory) = (self.geometry.shape, self.heads.get_row(kv_head));
        let [main, _] = shape.locate_page(page as usize, memory.len() / shape.get_page_bytes());
        &memory[main]
    }

    pub fn get_pages<'b>(&'b self, kv_head: usize, page_table: &'b [u32]) -> KvPages<'b> {
        let shape = self.geometry.shape;
        KvPages { shape, memory: self.heads.get_row(kv_head), page_table }
    }
}
