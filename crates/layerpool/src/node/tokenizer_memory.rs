//! Whether this node has room for a tokenizer. A plan reserves one only on its model's stages, and plans of wire
//! version 8 reserve none.

use layerpool_control::ControlView;
use layerpool_planner::{compute_vocabulary_bytes, sum_assigned_bytes};
use layerpool_types::{Chain, ContentHash, ModelProfile, NodeId, format_size};

/// Measured. `ModelProfile::tokenizer_bytes` is an upper bound, which also includes an image decoder.
const BYTES_PER_METADATA_BYTE: u64 = 2;
/// The part of the process's overhead that one tokenizer may use. It holds one of 262,144 tokens.
const OVERHEAD_BYTES: u64 = 22_000_000;

/// The error says how much of `budget_bytes` is missing on `node` for the tokenizer of `model`.
pub fn check_tokenizer_memory(
    view: &ControlView,
    node: NodeId,
    budget_bytes: u64,
    model: ContentHash,
) -> Result<(), String> {
    let Some(retained) = view.list_retained_models().into_iter().find(|each| each.hash == model) else { return Ok(()) };
    let chains = Vec::from_iter(view.iter_chains().map(|(_, each)| &*each.chain));
    match count_missing_bytes(&chains, node, budget_bytes, (model, &retained.profile)) {
        0 => Ok(()),
        byte_count => Err(format!(
            "this node lacks {} for the tokenizer of {}: raise `layerpool memory`, or use another node",
            format_size(byte_count),
            retained.profile.name
        )),
    }
}

impl super::worker::Worker {
    pub fn check_tokenizer_memory(&self, model: ContentHash) -> Result<(), String> {
        let budget_bytes = self.limits.borrow().budget_bytes;
        check_tokenizer_memory(&self.context.get_view(), self.context.get_id(), budget_bytes, model)
    }
}

fn count_missing_bytes(
    chains: &[&Chain],
    node: NodeId,
    budget_bytes: u64,
    (model, profile): (ContentHash, &ModelProfile),
) -> u64 {
    let needed_bytes = (BYTES_PER_METADATA_BYTE * profile.metadata_bytes).saturating_sub(OVERHEAD_BYTES);
    if needed_bytes == 0 {
        return 0;
    }
    let mut reserved_bytes = 0;
    for chain in chains.iter().filter(|chain| chain.model == model) {
        let stages = chain.stages.iter().filter(|stage| stage.node == node);
        reserved_bytes += stages.map(|stage| compute_vocabulary_bytes(profile, chain, stage)).sum::<u64>();
    }
    let assigned_bytes = sum_assigned_bytes(chains.iter().flat_map(|chain| &chain.stages), node);
    needed_bytes.saturating_sub(reserved_bytes + budget_bytes.saturating_sub(assigned_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_planner::compute_stage_memory;
    use layerpool_types::{ShardProfile, Stage};

    #[test]
    fn full_stage_without_a_reservation_lacks_only_what_exceeds_the_overhead() {
        let (node, model) = (NodeId([1; 32]), ContentHash([2; 32]));
        for (metadata_bytes, is_reserved, expected) in
            [(9_000_000, false, 0), (30_000_000, false, 38_000_000), (30_000_000, true, 0)]
        {
            let (layers, tokenizer_bytes) = (vec![ShardProfile::default()], 4 * metadata_bytes);
            let profile = ModelProfile { layers, metadata_bytes, tokenizer_bytes, ..ModelProfile::default() };
            let mut memory = compute_stage_memory(&profile, 0..1, 1, 64);
            memory.scratch_bytes -= if is_reserved { 0 } else { tokenizer_bytes };
            let stage = Stage::new(node, 0, 1, memory);
            let chain = Chain { epoch: 1, model, slot_count: 1, context_tokens: 64, stages: vec![stage] };
            assert_eq!(count_missing_bytes(&[&chain], node, memory.get_total_bytes(), (model, &profile)), expected);
        }
    }
}
