//! Packs single positions of an exported KV page, whose bytes are interleaved with those of other positions.

use crate::kv_cache::KvGeometry;
use layerpool_kernels::{Isa, PAGE_POSITIONS, store_position};
use std::ops::Range;

pub struct KvRowLayout {
    /// Of one KV head's part of a page.
    head_bytes: usize,
    /// For each position, an equal number of byte offsets in that part.
    offsets: Vec<u32>,
}

impl KvRowLayout {
    /// Observes which bytes `store_position` writes, so that only the kernels define the layout.
    pub(crate) fn new(geometry: KvGeometry) -> Self {
        let (key, value) = (vec![1.0; geometry.key_width], vec![1.0; geometry.value_width]);
        let (head_bytes, mut offsets) = (geometry.shape.get_page_bytes(), Vec::new());
        for position in 0..PAGE_POSITIONS {
            let [zeros, ones] = [0, u8::MAX].map(|byte| {
                let mut page = vec![byte; head_bytes];
                store_position(Isa::detect_best(), geometry.shape, &mut page, position, &key, &value);
                page
            });
            for (bytes, offset) in zeros.into_iter().zip(ones).zip(0..).filter(|&(bytes, _)| bytes != (0, u8::MAX)) {
                assert_eq!(bytes.0, bytes.1, "position {position} writes only a part of byte {offset}");
                offsets.push(offset);
            }
        }
        offsets.shrink_to_fit();
        Self { head_bytes, offsets }
    }

    /// The packed size of one position of a page of `page_bytes`.
    pub fn get_row_bytes(&self, page_bytes: usize) -> usize {
        page_bytes / self.head_bytes * self.get_offsets(0..1).len()
    }

    /// The result keeps the order of the layers, and has an equal part for each.
    pub fn pack_rows(&self, page: &[u8], rows: Range<usize>) -> Vec<u8> {
        let mut packed = Vec::with_capacity(rows.len() * self.get_row_bytes(page.len()));
        for head in page.chunks_exact(self.head_bytes) {
            packed.extend(self.get_offsets(rows.clone()).iter().map(|&offset| head[offset as usize]));
        }
        packed
    }

    pub fn unpack_rows(&self, packed: &[u8], rows: Range<usize>, page: &mut [u8]) {
        let offsets = self.get_offsets(rows);
        for (head, bytes) in page.chunks_exact_mut(self.head_bytes).zip(packed.chunks_exact(offsets.len())) {
            offsets.iter().zip(bytes).for_each(|(&offset, &byte)| head[offset as usize] = byte);
        }
    }

    fn get_offsets(&self, rows: Range<usize>) -> &[u32] {
        let row_length = self.offsets.len() / PAGE_POSITIONS;
        &self.offsets[rows.start * row_length..rows.end * row_length]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_model::Preset;

    #[test]
    fn unpacked_rows_equal_a_page_that_stored_only_those_positions() {
        for preset in [Preset::Sparse, Preset::Studio, Preset::DeepSeek] {
            let spec = layerpool_model::SyntheticSpec { layer_count: 4, ..preset.get_spec() };
            let geometry = KvGeometry::from_config(&spec.open_model().unwrap().get_header().config).unwrap();
            let build_page = |positions: Range<usize>| {
                let mut page = vec![0; 3 * geometry.shape.get_page_bytes()];
                for (head_index, head) in page.chunks_exact_mut(geometry.shape.get_page_bytes()).enumerate() {
                    for position in positions.clone() {
                        let [key, value] = [geometry.key_width, geometry.value_width].map(|width| {
                            Vec::from_iter(
                                (0..width).map(|index| ((index * position + head_index) % 101) as f32 - 50.0),
                            )
                        });
                        store_position(Isa::detect_best(), geometry.shape, head, position, &key, &value);
                    }
                }
                page
            };
            let (layout, full_page, mut page) = (KvRowLayout::new(geometry), build_page(0..64), build_page(0..0));
            for rows in [0..17, 17..18, 18..63] {
                let packed = layout.pack_rows(&full_page, rows.clone());
                assert_eq!(packed.len(), rows.len() * layout.get_row_bytes(page.len()));
                layout.unpack_rows(&packed, rows.clone(), &mut page);
                assert!(page == build_page(0..rows.end), "{preset:?}, rows {rows:?}");
            }
        }
    }
}
