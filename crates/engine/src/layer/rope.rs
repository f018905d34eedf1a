//! The rotation of each row of a batch, kept from one layer to the next.

use crate::batch::BatchRow;
use layerpool_kernels::{Isa, RopeStyle, apply_rope, fill_rope_table};
use layerpool_model::{RopeConfig, RopeLayout};

pub(crate) struct RopeTables {
    config: RopeConfig,
    /// The position for which each row's table was computed.
    positions: Vec<Option<u32>>,
    tables: Vec<f32>,
}

impl RopeTables {
    pub fn new(config: &RopeConfig, max_row_count: usize) -> Self {
        let tables = vec![0.0; max_row_count * 2 * config.frequencies.len()];
        Self { config: config.clone(), positions: vec![None; max_row_count], tables }
    }

    pub fn count_bytes(config: &RopeConfig, max_row_count: usize) -> usize {
        max_row_count * (size_of::<Option<u32>>() + 2 * size_of_val(&*config.frequencies))
    }

    /// The number of rotated elements in a head.
    pub fn get_width(&self) -> usize {
        2 * self.config.frequencies.len()
    }

    /// Computes the tables of the rows whose position differs from the previous batch's.
    pub fn update_rows(&mut self, isa: Isa, rows: &[BatchRow]) {
        let width = self.get_width();
        for (table_index, row) in rows.iter().enumerate() {
            if self.positions[table_index].replace(row.position) != Some(row.position) {
                let table = &mut self.tables[table_index * width..][..width];
                fill_rope_table(isa, row.position, &self.config.frequencies, self.config.magnitude, table);
            }
        }
    }

    /// Rotates the start of every `head_width` elements of `heads`.
    pub fn rotate_heads(&self, isa: Isa, row_index: usize, head_width: usize, heads: &mut [f32]) {
        let style = match self.config.layout {
            RopeLayout::Interleaved => RopeStyle::Interleaved,
            RopeLayout::Halves => RopeStyle::Halves,
        };
        let width = self.get_width();
        apply_rope(isa, style, &self.tables[row_index * width..][..width], head_width, heads);
    }
}
