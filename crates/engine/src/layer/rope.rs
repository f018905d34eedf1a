//! The rotation of each row of a batch, kept from one layer to the next.

use crate::batch::Batch;
use layerpool_kernels::{Isa, RopeStyle, apply_rope, fill_rope_table};
use layerpool_model::{ModelConfig, RopeConfig, RopeLayout};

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
    pub fn update_rows(&mut self, isa: Isa, config: &ModelConfig, batch: &Batch) {
        let (width, &RopeConfig { ref frequencies, magnitude, .. }) = (self.get_width(), &self.config);
        let sections = config.vision.and_then(|vision| vision.rope_sections).unwrap_or_default();
        for (index, row) in batch.get_rows().iter().enumerate() {
            let lags = &batch.get_bits(index)[config.get_rope_columns()];
            let positions = [0, 1, 2].map(|section| row.position.saturating_sub(*lags.get(section).unwrap_or(&0)));
            let table = &mut self.tables[index * width..][..width];
            if positions != [positions[0]; 3] {
                self.positions[index] = None;
                for (pair, &frequency) in frequencies.iter().enumerate() {
                    let (section, mut rotation) = (if pair / 3 < sections[pair % 3] { pair % 3 } else { 0 }, [0.0; 2]);
                    fill_rope_table(isa, positions[section], &[frequency], magnitude, &mut rotation);
                    [table[pair], table[width / 2 + pair]] = rotation;
                }
            } else if self.positions[index].replace(positions[0]) != Some(positions[0]) {
                fill_rope_table(isa, positions[0], frequencies, magnitude, table);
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
        if width > 0 {
            apply_rope(isa, style, &self.tables[row_index * width..][..width], head_width, heads);
        }
    }
}
