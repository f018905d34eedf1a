//! The paged keys and values of a stage.

use crate::arena::{allocate_buffer, reserve_buffer};
use crate::batch::BatchRow;
use crate::error::ensure_argument;
use crate::rows::Rows;
use crate::slices::LayerSlices;
use crate::state_cache::{LayerStates, StateCache};
use crate::{ComputePool, EngineError};
use layerpool_kernels::{KvMemory, KvPages, KvShape, PAGE_POSITIONS, store_position};
use layerpool_model::{CacheKind, INDEXED_POOL_SIZE, ModelConfig};
use layerpool_platform::HugePageBuffer;
use std::io::{Read, Write};
use std::marker::PhantomData;
use std::ops::Range;

const _: () = assert!(PAGE_POSITIONS == layerpool_types::PAGE_TOKENS as usize);

/// Up to this many pairs of a row and a KV head are stored by the caller alone.
const MAX_SERIAL_STORES: usize = 8;

/// What the layers of a model cache for each position, and how many query heads read it.
#[derive(Clone, Copy)]
pub(crate) struct KvGeometry {
    pub shape: KvShape,
    pub key_width: usize,
    pub value_width: usize,
    pub kv_head_count: usize,
    /// At most. The first and the last KV head of a share may serve fewer query heads.
    pub heads_per_kv_head: usize,
    pub head_count: usize,
    /// The query heads of the first KV head that belong to other shares.
    pub skipped_head_count: usize,
    pub index_shape: Option<KvShape>,
    /// The most positions that a row attends to.
    pub max_attended_count: usize,
}

impl KvGeometry {
    pub fn from_config(config: &ModelConfig) -> Result<Self, EngineError> {
        let shape = match &config.latent_attention {
            Some(latent) if config.rope.frequencies.is_empty() => KvShape::with_pooled_keys(latent.kv_rank, 1)?,
            Some(latent) => KvShape::with_latent_keys(latent.kv_rank, 2 * config.rope.frequencies.len())?,
            None if config.compressed_attention.is_some() => {
                KvShape::with_pooled_keys(config.key_size, INDEXED_POOL_SIZE)?
            }
            None => KvShape::new(config.key_size, config.value_size)?,
        };
        let index_shape = match &config.compressed_attention {
            Some(attention) => Some(KvShape::with_pooled_keys(attention.index_key_size, INDEXED_POOL_SIZE)),
            None => config.indexer.as_ref().map(|indexer| match indexer.pool_size {
                Some(pool_size) => KvShape::with_pooled_keys(indexer.key_size, pool_size),
                None => KvShape::without_values(indexer.key_size),
            }),
        };
        Ok(Self {
            shape,
            key_width: shape.get_key_width(),
            value_width: shape.get_value_width(),
            kv_head_count: config.kv_head_count,
            heads_per_kv_head: config.head_count / config.kv_head_count,
            head_count: config.head_count,
            skipped_head_count: 0,
            index_shape: index_shape.transpose()?,
            max_attended_count: config.indexer.as_ref().map_or(usize::MAX, |indexer| indexer.selected_count),
        })
    }

    /// The part of this whole geometry that `slices` holds.
    pub fn select_heads(self, slices: &LayerSlices) -> Self {
        let (query_heads, kv_head_count) = (&slices.query_heads.held, slices.kv_heads.held.len());
        let geometry = Self { kv_head_count, head_count: query_heads.len(), ..self };
        match kv_head_count {
            0 | 1 => Self { heads_per_kv_head: query_heads.len().max(1), ..geometry },
            _ => Self { skipped_head_count: query_heads.start % self.heads_per_kv_head, ..geometry },
        }
    }

    /// The held query heads that read `kv_head`. Both count from the first that is held.
    pub fn get_query_heads(&self, kv_head: usize) -> Range<usize> {
        let locate_start = |kv_head: usize| {
            (kv_head * self.heads_per_kv_head).saturating_sub(self.skipped_head_count).min(self.head_count)
        };
        locate_start(kv_head)..locate_start(kv_head + 1)
    }

    /// For a row that sees more than `max_attended_count` positions: its selected pools, and its unfinished one.
    pub fn count_selected_positions(&self, position: usize) -> usize {
        let pool_size = self.index_shape.map_or(1, |shape| shape.get_pool_size());
        self.max_attended_count - (pool_size - 1) + (position + 1) % pool_size
    }

    pub fn count_heads(&self) -> usize {
        self.head_count
    }

    /// The values in the partial result of one KV head and chunk.
    pub fn get_partial_length(&self, row_count: usize) -> usize {
        self.shape.get_partial_length(row_count * self.heads_per_kv_head)
    }

    /// The shape and the number of the heads of attention, and of the indexer.
    pub fn list_head_groups(&self, kind: CacheKind) -> [(KvShape, usize); 2] {
        let (heads, has_indexer) = match kind {
            CacheKind::Full | CacheKind::Indexed | CacheKind::Selected => {
                ((self.shape, self.kv_head_count), kind == CacheKind::Indexed)
            }
            CacheKind::Windowed { .. } | CacheKind::Recurrent => ((self.shape, 0), false),
            CacheKind::Pooled { pool_size } => {
                let shape = KvShape::with_pooled_keys(self.key_width, pool_size).expect("the width was checked");
                ((shape, self.kv_head_count), pool_size == INDEXED_POOL_SIZE)
            }
        };
        [
            heads,
            self.index_shape
                .filter(|_| has_indexer && self.kv_head_count > 0)
                .map_or((self.shape, 0), |shape| (shape, 1)),
        ]
    }

    /// Bytes of one page in one layer.
    pub fn count_page_bytes(&self, kind: CacheKind) -> usize {
        self.list_head_groups(kind).iter().map(|(shape, head_count)| head_count * shape.get_page_bytes()).sum()
    }

    /// A section of an exported page is one KV head of one layer, followed by the layer's index keys, which only models
    /// with one KV head have. Stored sections have one size, so an export pads each to the largest kind.
    pub fn count_section_bytes(&self) -> usize {
        Self { kv_head_count: 1, ..*self }.count_page_bytes(CacheKind::Indexed)
    }
}

/// An operation on one KV page in all layers of a stage. A buffer has `StageModel::get_section_bytes` opaque bytes for
/// each KV head that the stage holds in each layer. They are valid for that head in any stage of the same model and
/// numerics version.
pub enum PageAccess<'a> {
    Clear,
    Export(&'a mut [u8]),
    Import(&'a [u8]),
}

/// Consecutive heads of one shape, each with all pages. A background layer reads its pages on other threads while a
/// batch writes other pages, so no reference may cover more than one page.
///
/// Outside this module, a value exists only inside a [`LayerCache`], which keeps its memory allocated.
pub(crate) struct Heads {
    start: *mut u8,
    head_count: usize,
    page_count: usize,
    shape: KvShape,
}

// SAFETY: each access to the memory requires that its page has no conflicting access.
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
    /// Nothing else accesses this page of this head while the result is in use.
    unsafe fn get_page_mut<'a>(&self, head: usize, page: usize) -> &'a mut [u8] {
        assert!(page < self.page_count, "page {page} is not below page_count {}", self.page_count);
        let page_bytes = self.shape.get_page_bytes();
        // SAFETY: the page is inside the head, and the caller guarantees exclusive access.
        unsafe { std::slice::from_raw_parts_mut(self.locate_head(head).add(page * page_bytes), page_bytes) }
    }

    fn get_memory(&self, head: usize) -> KvMemory<'_> {
        // SAFETY: the head is inside the cache. A batch writes only through `&mut self`, and no other batch writes a
        // page that this one reads.
        unsafe { KvMemory::from_raw_parts(self.locate_head(head), self.get_head_bytes()) }
    }

    pub fn get_page(&self, head: usize, page: usize) -> &[u8] {
        self.get_memory(head).get_page(self.shape, page)
    }

    pub fn get_pages<'a>(&'a self, head: usize, page_table: &'a [u32]) -> KvPages<'a> {
        KvPages::new(self.shape, self.get_memory(head), page_table)
    }

    /// Stores the keys and values of every row that ends a pool. A row of `values` may be wider than its heads.
    pub fn store_rows(&mut self, pool: &mut ComputePool, rows: &[BatchRow], keys: &Rows<f32>, values: &Rows<f32>) {
        let (isa, key_width, value_width) = (pool.get_isa(), self.shape.get_key_width(), self.shape.get_value_width());
        let store_head = |head: usize| {
            // A page without the end of a pool also gets a key, so that none of its bytes are left over.
            let interval = self.shape.get_pool_size().min(PAGE_POSITIONS) as u32;
            for (row_index, row) in
                rows.iter().enumerate().filter(|(_, row)| (row.position + 1).is_multiple_of(interval))
            {
                let key = &keys.get_row(row_index)[head * key_width..][..key_width];
                let value = &values.get_row(row_index)[head * value_width..][..value_width];
                // SAFETY: this closure is called once for each head, and no other batch reads a page of `rows`.
                let page = unsafe { self.get_page_mut(head, row.page as usize) };
                store_position(isa, self.shape, page, row.position as usize % PAGE_POSITIONS, key, value);
            }
        };
        if rows.len() * self.head_count <= MAX_SERIAL_STORES {
            (0..self.head_count).for_each(store_head);
        } else {
            pool.run_exclusive_tasks(self.head_count, &store_head);
        }
    }
}

pub(crate) struct LayerCache<'a> {
    pub geometry: KvGeometry,
    pub attention: Heads,
    /// No heads in a layer without an indexer.
    pub indexer: Heads,
    pub states: LayerStates,
    borrow: PhantomData<&'a mut KvCache>,
}

impl LayerCache<'_> {
    /// In the order of an exported page.
    fn list_heads(&self) -> impl Iterator<Item = (&Heads, usize)> {
        [&self.attention, &self.indexer]
            .into_iter()
            .flat_map(|heads| (0..heads.head_count).map(move |head| (heads, head)))
    }

    fn list_page_parts(&mut self, page: usize) -> impl Iterator<Item = &mut [u8]> {
        // SAFETY: the cache is borrowed exclusively, and the caller writes no page that a background layer reads.
        self.list_heads().map(move |(heads, head)| unsafe { heads.get_page_mut(head, page) })
    }
}

/// Ordered by layer and head, so that attention over consecutive pages reads consecutive addresses.
pub(crate) struct KvCache {
    /// Accessed only through `layers`.
    _memory: HugePageBuffer,
    /// The fields of each [`LayerCache`].
    layers: Vec<(KvGeometry, [Heads; 2])>,
    page_count: usize,
    /// The most memory that the unwritten pages of one head occupy.
    rounding_bytes: usize,
    /// That of whole layers.
    pub geometry: KvGeometry,
    pub states: StateCache,
}

impl KvCache {
    /// Each of `layers` has the part of `geometry` that the stage holds. With `is_lazy`, a page occupies no memory until it
    /// is written.
    pub fn new(
        geometry: KvGeometry,
        layers: &[(KvGeometry, CacheKind)],
        page_count: usize,
        is_lazy: bool,
    ) -> Result<Self, EngineError> {
        let page_bytes: usize = layers.iter().map(|(held, kind)| held.count_page_bytes(*kind)).sum();
        let byte_count = page_bytes.saturating_mul(page_count);
        let mut memory = if is_lazy { allocate_buffer(byte_count) } else { reserve_buffer(byte_count) }?;
        let rounding_bytes = if is_lazy { 2 * memory.disable_huge_pages() } else { usize::MAX };
        let mut start = memory.as_mut_ptr();
        let mut take_heads = |(shape, head_count)| {
            let heads = Heads { start, head_count, page_count, shape };
            start = start.wrapping_add(head_count * heads.get_head_bytes());
            heads
        };
        let layers =
            layers.iter().map(|&(held, kind)| (held, held.list_head_groups(kind).map(&mut take_heads))).collect();
        Ok(Self { _memory: memory, layers, page_count, rounding_bytes, geometry, states: StateCache::default() })
    }

    /// `layer_index` counts from the stage's first layer.
    pub fn get_layer(&mut self, layer_index: usize) -> LayerCache<'_> {
        let &(geometry, ref heads) = &self.layers[layer_index];
        let [attention, indexer] = heads.each_ref().map(|heads| Heads { ..*heads });
        LayerCache { geometry, attention, indexer, states: self.states.get_layer(layer_index), borrow: PhantomData }
    }

    /// The memory of a layer that is unoccupied while no page from `first_page` on has been written.
    pub fn count_unused_bytes(&self, layer_index: usize, first_page: usize) -> u64 {
        let count_bytes = |heads: &Heads| {
            let head_bytes = self.page_count.saturating_sub(first_page) * heads.shape.get_page_bytes();
            (heads.head_count * head_bytes.saturating_sub(self.rounding_bytes)) as u64
        };
        self.layers[layer_index].1.iter().map(count_bytes).sum()
    }

    /// Of an exported page.
    pub fn count_sections(&self) -> usize {
        self.layers.iter().map(|(_, [attention, _])| attention.head_count).sum()
    }

    pub fn access_page(&mut self, page: usize, mut access: PageAccess) -> Result<(), EngineError> {
        let (page_count, section_bytes) = (self.page_count, self.geometry.count_section_bytes());
        ensure_argument!(page < page_count, "page {page} is not below page_count {page_count}");
        let page_bytes = self.count_sections() * section_bytes;
        let length = match &access {
            PageAccess::Clear => page_bytes,
            PageAccess::Export(bytes) => bytes.len(),
            PageAccess::Import(bytes) => bytes.len(),
        };
        ensure_argument!(length == page_bytes, "a page buffer has {length} bytes; expected {page_bytes}");
        let mut end = 0;
        for index in 0..self.layers.len() {
            let (mut layer, start) = (self.get_layer(index), end);
            end += layer.attention.head_count * section_bytes;
            let range = start..end;
            match &mut access {
                PageAccess::Clear => layer.list_page_parts(page).for_each(|part| part.fill(0)),
                // A background layer may read this page at the same time.
                PageAccess::Export(bytes) => {
                    let mut bytes = &mut bytes[range];
                    for (heads, head) in layer.list_heads() {
                        bytes.write_all(heads.get_page(head, page)).expect("the length was checked");
                    }
                    bytes.fill(0);
                }
                PageAccess::Import(bytes) => {
                    let mut bytes = &bytes[range];
                    layer
                        .list_page_parts(page)
                        .for_each(|part| bytes.read_exact(part).expect("the length was checked"));
                }
            }
        }
        Ok(())
    }

    pub fn copy_page(&mut self, source_page: usize, destination_page: usize) {
        if source_page == destination_page {
            return;
        }
        for index in 0..self.layers.len() {
            for (heads, head) in self.get_layer(index).list_heads() {
                // SAFETY: as in `list_page_parts`, and the two pages differ.
                unsafe { heads.get_page_mut(head, destination_page) }
                    .copy_from_slice(heads.get_page(head, source_page));
            }
        }
    }
}
