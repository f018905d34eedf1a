//! Which bytes of its shards a node fetches as a member of a group.

use layerpool_engine::select_share_bytes;
use layerpool_model::ModelHeader;
use layerpool_store::SliceRequest;
use layerpool_types::{Chain, NodeId, ShardSet, ShareSet};
use std::sync::Arc;

/// Bounds the size of a request.
const MAX_PASS_SLICE_COUNT: usize = 12;

/// The whole shards and the slices that the stages of `node` in `chain` load.
pub fn list_required_parts(header: &ModelHeader, chain: &Chain, node: NodeId) -> (ShardSet, Vec<SliceRequest>) {
    let (mut keys, mut slices) = (ShardSet::new(), Vec::new());
    for (stage_index, stage) in chain.stages.iter().enumerate().filter(|(_, stage)| stage.node == node) {
        let members = &chain.stages[chain.locate_group(stage_index)];
        for (key, share) in stage.list_shard_shares(chain.get_layer_count()) {
            if share.is_whole() {
                keys.insert(key);
                continue;
            }
            let shares = members.iter().map(|member| member.get_shard_share(key)).filter(|share| !share.is_whole());
            let member_index = shares.clone().take_while(|&other| other != share).count();
            let selections = shares.map(|share| select_share_bytes(header, key, share)).collect();
            slices.push(SliceRequest { key, share, selections, member_index });
        }
    }
    (keys, slices)
}

/// The requests for `slices`, which are no whole shards. A holder hashes all of one shard in one pass.
pub(super) fn list_slice_requests(header: &ModelHeader, slices: &ShareSet) -> Vec<SliceRequest> {
    let slices = Vec::from_iter(slices.iter().filter(|(key, _)| header.shards.contains_key(key)));
    let mut requests = Vec::new();
    for parts in slices.chunk_by(|left, right| left.0 == right.0).flat_map(|parts| parts.chunks(MAX_PASS_SLICE_COUNT)) {
        let selections =
            Arc::<[_]>::from_iter(parts.iter().map(|&&(key, share)| select_share_bytes(header, key, share)));
        for (member_index, &&(key, share)) in parts.iter().enumerate() {
            requests.push(SliceRequest { key, share, selections: selections.clone(), member_index });
        }
    }
    requests
}
