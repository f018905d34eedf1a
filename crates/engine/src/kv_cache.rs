//! The paged keys and values of a stage.

use crate::arena::reserve_buffer;
use crate::batch::BatchRow;
use crate::error::ensure_argument;
use crate::rows::Rows;
use crate::{ComputePool, EngineError};
use layerpool_kernels::{KvMemory, KvPages, KvShape, PAGE_POSITIONS, store_position};
use layerpool_model::ModelConfig;
use layerpool_platform::HugePageBuffer;
use std::io::{Read, Write};
use std::marker::PhantomData;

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

/// Consecutive KV heads, each with all pages. A background layer reads its pages on other threads while a batch writes
/// other pages, so no reference may cover more than one page.
#[derive(Clone, Copy)]
struct Heads {
    start: *mut u8,
    head_count: usize,
    page_count: usize,
    shape: KvShape,
}

// SAFETY: this is only an address. Each access is unsafe, and requires that its page has no conflicting access.
unsafe impl Send for Heads {}
// SAFETY: as for `Send`.
unsafe impl Sync for Heads {}

impl Heads {
    fn get_head_bytes(&self) -> usize {
        self.page_count * self.shape.get_page_bytes()
    }

    fn locate_head(&self, head: usize) -> *mut u8 {
        assert!(head < self.head_count, "head {head} is not below head_count {}", self.head_count);
        self.start.wrapping_add(head * self.get_head_bytes())
    }

    /// # Safety
    /// The cache is allocated, and nothing else accesses this page of this head while the result is in use.
    unsafe fn get_page<'a>(&self, head: usize, page: usize) -> &'a mut [u8] {
        assert!(page < self.page_count, "page {page} is not below page_count {}", self.page_count);
        let page_bytes = self.shape.get_page_bytes();
        // SAFETY: the page is inside the head, and the caller guarantees exclusive access.
        unsafe { std::slice::from_raw_parts_mut(self.locate_head(head).add(page * page_bytes), page_bytes) }
    }
}

/// Ordered by layer and KV head, so that attention over consecutive pages reads consecutive addresses.
pub(crate) struct KvCache {
    /// Accessed only through `heads`.
    _memory: HugePageBuffer,
    heads: Heads,
    pub geometry: KvGeometry,
}

impl KvCache {
    pub fn new(geometry: KvGeometry, layer_count: usize, page_count: usize) -> Result<Self, EngineError> {
        let mut memory =
            reserve_buffer(geometry.count_page_bytes().saturating_mul(layer_count).saturating_mul(page_count))?;
        let head_count = layer_count * geometry.kv_head_count;
        let heads = Heads { start: memory.as_mut_ptr(), head_count, page_count, shape: geometry.shape };
        Ok(Self { _memory: memory, heads, geometry })
    }

    /// `layer_index` counts from the stage's first layer.
    pub fn get_layer(&mut self, layer_index: usize) -> LayerCache<'_> {
        let head_count = self.geometry.kv_head_count;
        let heads = Heads { start: self.heads.locate_head(layer_index * head_count), head_count, ..self.heads };
        LayerCache { heads, geometry: self.geometry, borrow: PhantomData }
    }

    /// The parts of `page`, ordered by layer and KV head.
    fn list_page_parts(&mut self, page: usize) -> impl Iterator<Item = &mut [u8]> {
        let heads = self.heads;
        // SAFETY: the cache is borrowed exclusively, and the caller writes no page that a background layer reads.
        (0..heads.head_count).map(move |head| unsafe { heads.get_page(head, page) })
    }

    /// The parts of `page` for reading, which a background layer may read at the same time.
    fn list_shared_parts(&self, page: usize) -> impl Iterator<Item = &[u8]> {
        let heads = self.heads;
        (0..heads.head_count).map(move |head| {
            // SAFETY: the cache is borrowed, and a background layer writes only pages that its own rows are filling.
            let memory = unsafe { KvMemory::from_raw_parts(heads.locate_head(head), heads.get_head_bytes()) };
            memory.get_page(heads.shape, page)
        })
    }

    pub fn access_page(&mut self, page: usize, access: PageAccess) -> Result<(), EngineError> {
        let page_count = self.heads.page_count;
        ensure_argument!(page < page_count, "page {page} is not below page_count {page_count}");
        let page_bytes = self.heads.head_count * self.geometry.shape.get_page_bytes();
        let check_length = |length: usize| {
            ensure_argument!(length == page_bytes, "a page buffer has {length} bytes; expected {page_bytes}");
            Ok(())
        };
        match access {
            PageAccess::Clear => self.list_page_parts(page).for_each(|part| part.fill(0)),
            PageAccess::Export(mut bytes) => {
                check_length(bytes.len())?;
                self.list_shared_parts(page).for_each(|part| bytes.write_all(part).expect("the length was checked"));
            }
            PageAccess::Import(mut bytes) => {
                check_length(bytes.len())?;
                self.list_page_parts(page).for_each(|part| bytes.read_exact(part).expect("the length was checked"));
            }
        }
        Ok(())
    }

    pub fn copy_page(&mut self, source_page: usize, destination_page: usize) {
        if source_page == destination_page {
            return;
        }
        let heads = self.heads;
        // SAFETY: as in `list_page_parts`, and the two pages differ.
        let destinations = (0..heads.head_count).map(|head| unsafe { heads.get_page(head, destination_page) });
        for (source, destination) in self.list_shared_parts(source_page).zip(destinations) {
            destination.copy_from_slice(source);
        }
    }
}

pub(crate) struct LayerCache<'a> {
    heads: Heads,
    pub geometry: KvGeometry,
    borrow: PhantomData<&'a mut KvCache>,
}

impl LayerCache<'_> {
    /// Stores every row's keys and values. A row of `values` may be wider than its heads.
    pub fn store_rows(&mut self, pool: &mut ComputePool, rows: &[BatchRow], keys: &Rows<f32>, values: &Rows<f32>) {
        let (isa, heads) = (pool.get_isa(), &self.heads);
        let KvGeometry { shape, key_width, value_width, kv_head_count, .. } = self.geometry;
        let store_head = |kv_head: usize| {
            for (row_index, row) in rows.iter().enumerate() {
                let key = &keys.get_row(row_index)[kv_head * key_width..][..key_width];
                let value = &values.get_row(row_index)[kv_head * value_width..][..value_width];
                // SAFETY: this closure is called once for each KV head, and no other batch reads a page of `rows`.
                let page = unsafe { heads.get_page(kv_head, row.page as usize) };
                store_position(isa, shape, page, row.position as usize % PAGE_POSITIONS, key, value);
            }
        };
        if rows.len() * kv_head_count <= MAX_SERIAL_STORES {
            (0..kv_head_count).for_each(store_head);
        } else {
            pool.run_exclusive_tasks(kv_head_count, &store_head);
        }
    }

    pub fn get_page(&self, kv_head: usize, page: u32) -> &[u8] {
        self.get_memory(kv_head).get_page(self.geometry.shape, page as usize)
    }

    pub fn get_pages<'b>(&'b self, kv_head: usize, page_table: &'b [u32]) -> KvPages<'b> {
        KvPages { shape: self.geometry.shape, memory: self.get_memory(kv_head), page_table }
    }

    fn get_memory(&self, kv_head: usize) -> KvMemory<'_> {
        // SAFETY: the head is inside the cache. This batch writes only through `&mut self`, and no other batch writes a
        // page that this one reads.
        unsafe { KvMemory::from_raw_parts(self.heads.locate_head(kv_head), self.heads.get_head_bytes()) }
    }
}
