//! Whether a chain gets the model's prediction layer. It only adds speed, so no slot or repair is given up for it.

use crate::{
    ChainLayout, ChangeKind, CurrentChain, Decision, Inputs, PolicyState, Pool, compute_prediction_memory,
    context::Context, get_usable_bytes, penalty::IMPROVEMENT_PENALTY_LIMIT, policy::Proposal, sum_assigned_bytes,
};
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
            (last_stage.first_layer, last_stage.share),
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

/// Gives the layer to an intact chain that has room for it where it is, as after the shard's first announcement.
pub(crate) fn decide_prediction_layer(state: &PolicyState, now_ms: u64, inputs: Inputs) -> Option<Decision> {
    let propose_change = |(index, CurrentChain { chain, .. }): (usize, &CurrentChain)| {
        let stage = chain.stages.last().filter(|stage| !stage.has_prediction_layer)?;
        let added = compute_prediction_memory(
            &inputs.workload.profile,
            (stage.first_layer, stage.share),
            chain.slot_count,
            chain.context_tokens,
        )?;
        let needed_bytes = sum_assigned_bytes(&chain.stages, stage.node) + added.get_total_bytes();
        // These conditions are far cheaper than a context.
        let may_fit = needed_bytes <= get_usable_bytes(inputs.pool.nodes.get(&stage.node)?.budget_bytes)
            && state.get_node_penalty(stage.node, now_ms) < IMPROVEMENT_PENALTY_LIMIT
            && inputs.pool.has_prediction_shard();
        let context = may_fit.then(|| Context::new(state, now_ms, inputs))?;
        // An earlier release may have computed the memory figures of `chain`.
        let layout = context.page_layout(&context.rebuild_layout(chain.slot_count, &chain.stages))?;
        layout.stages.last().filter(|stage| stage.has_prediction_layer)?;
        let (added, reason) = (vec![layout], "added the prediction layer".to_owned());
        Some(Proposal { kind: ChangeKind::Improvement, replaced: vec![index], added, reason }.into_change(&context))
    };
    Some(Decision { changes: vec![inputs.chains.iter().enumerate().find_map(propose_change)?], ..Decision::default() })
}
