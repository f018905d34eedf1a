//! The session states of a stage, and the transfer of their snapshots.

use super::StageModel;
use crate::EngineError;
use crate::state_cache::{StateCache, measure_state};
use layerpool_types::StateCapacity;

impl StageModel {
    /// Replaces the stage's states. `new` reserves one state and no snapshot. No background layer may be running.
    pub fn with_states(self, capacity: StateCapacity) -> Result<Self, EngineError> {
        assert!(self.background_layers.is_empty(), "a background layer uses the states");
        // The memory is freed first, so that the stage never exceeds its budget.
        self.cache.lock().states = StateCache::default();
        let layers = self.get_layer_range().zip(&self.layers.layers);
        let layers = layers.map(|(index, (_, shard))| (!shard.layout.slices.kv_heads.held.is_empty()).then_some(index));
        self.cache.lock().states = StateCache::new(&self.layers.config, layers, capacity)?;
        Ok(self)
    }

    /// Reserves the states of a chain with `slot_count` slots.
    pub fn with_slots(self, slot_count: u32) -> Result<Self, EngineError> {
        self.with_states(StateCapacity::from_slot_count(slot_count))
    }

    /// An exported snapshot has one part of this size for each layer with snapshots. A part is valid for its layer in any
    /// stage of the same model and numerics version.
    pub fn get_snapshot_part_bytes(&self) -> usize {
        let config = &self.layers.config;
        (0..config.layer_count).map(|layer| measure_state(config, layer).snapshot_bytes).max().unwrap_or(0)
    }

    /// Copies consecutive parts of snapshot `index`. `first_part` counts from the stage's first layer with a part.
    pub fn export_snapshot(&self, index: u32, first_part: usize, bytes: &mut [u8]) -> Result<(), EngineError> {
        let (mut parts, cache) =
            (bytes.chunks_mut(self.get_snapshot_part_bytes()).zip(first_part..), self.cache.lock());
        parts.try_for_each(|(bytes, part)| cache.states.export_snapshot(index, part, bytes))
    }

    /// The inverse of `export_snapshot`.
    pub fn import_snapshot(&mut self, index: u32, first_part: usize, bytes: &[u8]) -> Result<(), EngineError> {
        let (mut parts, mut cache) =
            (bytes.chunks(self.get_snapshot_part_bytes()).zip(first_part..), self.cache.lock());
        parts.try_for_each(|(bytes, part)| cache.states.import_snapshot(index, part, bytes))
    }
}
