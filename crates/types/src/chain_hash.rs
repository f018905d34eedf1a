//! The encoding from which the id of a chain is computed.

use crate::{Chain, ExpertPaging, Share, Stage, StageMemory};
use serde::Serialize;

impl Chain {
    /// What the chain's id and its plan's hash cover. Stored states and leases name chains by their ids, so a field that
    /// a later release adds is hashed only where it differs from its default.
    pub fn build_hash_input(&self) -> impl Serialize + use<> {
        #[derive(Serialize)]
        struct HashInput<Fields> {
            fields: Fields,
            #[serde(skip_serializing_if = "Vec::is_empty")]
            extensions: Vec<(usize, Share, Option<ExpertPaging>)>,
        }
        let Self { epoch, model, slot_count, context_tokens, ref stages } = *self;
        let (mut stage_fields, mut extensions) = (Vec::new(), Vec::new());
        for (index, stage) in stages.iter().enumerate() {
            let Stage { node, first_layer, layer_count, memory, has_prediction_layer, share, expert_paging } = *stage;
            let StageMemory { weight_bytes, cache_bytes, scratch_bytes } = memory;
            let byte_counts = (weight_bytes, cache_bytes, scratch_bytes);
            stage_fields.push((node, first_layer, layer_count, byte_counts, has_prediction_layer));
            extensions.extend((!share.is_whole() || expert_paging.is_some()).then_some((index, share, expert_paging)));
        }
        HashInput { fields: (epoch, model, slot_count, context_tokens, stage_fields), extensions }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ContentHash, NodeId};

    #[test]
    fn id_equals_that_of_wire_version_12_unless_a_stage_has_a_share_or_pages_experts() {
        let (node, model) = (NodeId([1; 32]), ContentHash([2; 32]));
        let stage = Stage::new(node, 0, 3, StageMemory { weight_bytes: 4, cache_bytes: 5, scratch_bytes: 6 });
        let compute_hash = |stage| {
            let chain = Chain { epoch: 7, model, slot_count: 8, context_tokens: 9, stages: vec![stage] };
            ContentHash::hash_value(&chain.build_hash_input())
        };
        let released_stages = vec![(node, 0u32, 3u32, [4u64, 5, 6], false)];
        let expected = ContentHash::hash_value(&(7u64, model, 8u32, 9u32, released_stages));
        assert_eq!(compute_hash(stage.clone()), expected);
        assert_ne!(compute_hash(Stage { share: Share { start: 0, end: 1 }, ..stage.clone() }), expected);
        let expert_paging = Some(ExpertPaging { pinned_bytes: 0, on_disk_bytes: 0 });
        assert_ne!(compute_hash(Stage { expert_paging, ..stage }), expected);
    }
}
