//! Packs single positions of an exported KV page, whose bytes are interleaved with those of other positions.

use crate::kv_cache::KvGeometry;
use layerpool_kernels::{Isa, KvShape, PAGE_POSITIONS, store_position};
use layerpool_model::CacheKind;
use std::iter::repeat_n;
use std::ops::Range;

pub struct KvRowLayout {
    section_bytes: usize,
    /// In the order of a section of a page.
    groups: Vec<HeadGroup>,
}

struct HeadGroup {
    head_count: usize,
    /// Of one head's part of a page.
    head_bytes: usize,
    /// For each position, an equal number of byte offsets in that part.
    offsets: Vec<u32>,
}

impl HeadGroup {
    /// Observes which bytes `store_position` writes, so that only the kernels define the layout.
    fn new((shape, head_count): (KvShape, usize)) -> Self {
        let (key, value) = (vec![1.0; shape.get_key_width()], vec![1.0; shape.get_value_width()]);
        let (head_bytes, mut offsets) = (shape.get_page_bytes(), Vec::new());
        for position in 0..PAGE_POSITIONS {
            let [zeros, ones] = [0, u8::MAX].map(|byte| {
                let mut page = vec![byte; head_bytes];
                store_position(Isa::detect_best(), shape, &mut page, position, &key, &value);
                page
            });
            for (bytes, offset) in zeros.into_iter().zip(ones).zip(0..).filter(|&(bytes, _)| bytes != (0, u8::MAX)) {
                assert_eq!(bytes.0, bytes.1, "position {position} writes only a part of byte {offset}");
                offsets.push(offset);
            }
        }
        offsets.shrink_to_fit();
        Self { head_count, head_bytes, offsets }
    }
}

impl KvRowLayout {
    pub(crate) fn new(geometry: KvGeometry) -> Self {
        let geometry = KvGeometry { kv_head_count: 1, ..geometry };
        let groups =
            geometry.list_head_groups(CacheKind::Indexed).into_iter().filter(|&(_, head_count)| head_count > 0);
        Self { section_bytes: geometry.count_section_bytes(), groups: groups.map(HeadGroup::new).collect() }
    }

    /// The packed size of one position of a page of `page_bytes`.
    pub fn get_row_bytes(&self, page_bytes: usize) -> usize {
        self.list_heads(page_bytes, 0..1).map(|(_, offsets)| offsets.len()).sum()
    }

    /// The result keeps the order of the sections, and has an equal part for each.
    pub fn pack_rows(&self, page: &[u8], rows: Range<usize>) -> Vec<u8> {
        let mut packed = Vec::with_capacity(rows.len() * self.get_row_bytes(page.len()));
        for (start, offsets) in self.list_heads(page.len(), rows) {
            packed.extend(offsets.iter().map(|&offset| page[start + offset as usize]));
        }
        packed
    }

    pub fn unpack_rows(&self, mut packed: &[u8], rows: Range<usize>, page: &mut [u8]) {
        for (start, offsets) in self.list_heads(page.len(), rows) {
            offsets.iter().zip(packed).for_each(|(&offset, &byte)| page[start + offset as usize] = byte);
            packed = &packed[offsets.len()..];
        }
    }

    /// The start of each head in a page of `page_bytes`, and the offsets of `rows` from there.
    fn list_heads(&self, page_bytes: usize, rows: Range<usize>) -> impl Iterator<Item = (usize, &[u32])> {
        let section_heads = self.groups.iter().flat_map(|group| repeat_n(group, group.head_count));
        repeat_n(section_heads, page_bytes / self.section_bytes).flatten().scan(0, move |next_start, group| {
            let row_length = group.offsets.len() / PAGE_POSITIONS;
            let start = std::mem::replace(next_start, *next_start + group.head_bytes);
            Some((start, &group.offsets[rows.start * row_length..rows.end * row_length]))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_model::Preset;

    #[test]
    fn unpacked_rows_equal_a_page_that_stored_only_those_positions() {
        for preset in [Preset::Sparse, Preset::Studio, Preset::DeepSeek, Preset::Glm] {
            let spec = layerpool_model::SyntheticSpec { layer_count: 4, ..preset.get_spec() };
            let geometry = KvGeometry::from_config(&spec.open_model().unwrap().get_header().config).unwrap();
            let build_page = |positions: Range<usize>| {
                let (mut page, groups) = (Vec::new(), geometry.list_head_groups(CacheKind::Indexed).repeat(3));
                for (head_index, shape) in
                    groups.into_iter().flat_map(|(shape, count)| repeat_n(shape, count)).enumerate()
                {
                    let head = &mut vec![0; shape.get_page_bytes()];
                    for position in positions.clone() {
                        let [key, value] = [shape.get_key_width(), shape.get_value_width()].map(|width| {
                            Vec::from_iter(
                                (0..width).map(|index| ((index * position + head_index) % 101) as f32 - 50.0),
                            )
                        });
                        store_position(Isa::detect_best(), shape, head, position, &key, &value);
                    }
                    page.append(head);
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
