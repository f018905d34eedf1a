//! Whether a chain gets the model's prediction layer. It only adds speed, so no slot or repair is given up for it.

use crate::{ChainLayout, Pool, compute_prediction_memory, context::Context, sum_assigned_bytes};
use layerpool_types::ShardKey;

/// A plan without room for the layer must be this much faster, which it is where that room takes a slow machine.
const MIN_GAIN_WITHOUT_PREDICTION: f64 = 1.05;

impl Pool {
    pub(crate) fn has_prediction_shard(&self) -> bool {
        self.nodes.values().any(|node| node.is_present && node.shards.contains(&ShardKey::Prediction))
    }
}

impl Context<'_> {
    /// `None` if the layer is unavailable, or the last stage's node has no room for it.
    pub fn add_prediction_layer(&self, layout: &ChainLayout) -> Option<ChainLayout> {
        let (workload, last_stage) = (self.workload, layout.stages.last()?);
        let added = compute_prediction_memory(
            &workload.profile,
            last_stage.first_layer,
            layout.slot_count,
            workload.context_tokens,
        )?;
        let (host, mut layout) = (self.build_host(last_stage.node)?, layout.clone());
        let stage = layout.stages.last_mut()?;
        stage.has_prediction_layer = true;
        stage.memory.weight_bytes += added.weight_bytes;
        stage.memory.cache_bytes += added.cache_bytes;
        let is_possible = (host.allowed_layers.is_none() || self.is_assigned(host.id, ShardKey::Prediction))
            && sum_assigned_bytes(&layout.stages, host.id) <= host.memory_bytes
            && self.sum_added_disk_bytes(&layout.stages, host.id) <= host.disk_bytes
            && self.pool.has_prediction_shard();
        is_possible.then_some(layout)
    }

    /// Runs `search` with and without room for the layer.
    pub fn search_with_prediction_layer(
        &self,
        search: impl Fn(&Self) -> Option<Vec<ChainLayout>>,
    ) -> Option<Vec<ChainLayout>> {
        let plain = search(self);
        let has_layer = |layout: &ChainLayout| layout.stages.iter().any(|stage| stage.has_prediction_layer);
        if !self.pool.has_prediction_shard() || plain.as_ref().is_some_and(|layouts| layouts.iter().all(has_layer)) {
            return plain;
        }
        let min_throughput =
            plain.as_ref().map_or(0.0, |plain| self.sum_throughput(plain)) / MIN_GAIN_WITHOUT_PREDICTION;
        let mut context = self.clone();
        context.reserves_prediction_layer = true;
        search(&context).filter(|layouts| self.sum_throughput(layouts) >= min_throughput).or(plain)
    }
}
