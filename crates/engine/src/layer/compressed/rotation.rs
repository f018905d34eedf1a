//! The rotation for one position, of the last elements of a head.

use arrayvec::ArrayVec;
use layerpool_kernels::{Isa, RopeStyle, apply_rope, fill_rope_table};
use layerpool_model::{MAX_ROTARY_SIZE, RopeConfig};

pub(super) struct Rotation {
    isa: Isa,
    table: ArrayVec<f32, MAX_ROTARY_SIZE>,
}

impl Rotation {
    pub fn new(isa: Isa, rope: &RopeConfig, position: usize) -> Self {
        let mut table = ArrayVec::from_iter(std::iter::repeat_n(0.0, 2 * rope.frequencies.len()));
        fill_rope_table(isa, position as u32, &rope.frequencies, rope.magnitude, &mut table);
        Self { isa, table }
    }

    pub fn negate_angles(&mut self) {
        let pair_count = self.table.len() / 2;
        self.table[pair_count..].iter_mut().for_each(|sine| *sine = -*sine);
    }

    pub fn rotate_end(&self, head: &mut [f32]) {
        let start = head.len() - self.table.len();
        apply_rope(self.isa, RopeStyle::Interleaved, &self.table, self.table.len(), &mut head[start..]);
    }
}
