//! Memory accounting. The planner places by these figures and a node's allocations are charged against them.

use layerpool_types::{
    Chain, DRAFT_PAGE_COUNT, ExpertPaging, MAX_DOWNLOAD_COUNT, MAX_LOGIT_ROWS, MAX_UPLOAD_COUNT, ModelProfile, NodeId,
    PAGE_TOKENS, ShardKey, ShardProfile, Share, Stage, StageMemory, VOCABULARY_PART_TOKENS, WINDOW_BATCH_COUNT,
    count_max_sessions, count_pages, get_transfer_buffer_bytes,
};
use std::{collections::BTreeSet, ops::Range};

const USABLE_PERCENT: u128 = 97;

/// The part of a declared budget that plans may assign.
pub fn get_usable_bytes(budget_bytes: u64) -> u64 {
    (u128::from(budget_bytes) * USABLE_PERCENT / 100) as u64
}

/// The smallest budget of which `assigned_bytes` are usable.
pub fn get_required_budget_bytes(assigned_bytes: u64) -> u64 {
    (u128::from(assigned_bytes) * 100).div_ceil(USABLE_PERCENT).try_into().unwrap_or(u64::MAX)
}

/// The memory of a stage that holds `layers` for `slot_count` sessions of `context_tokens` positions.
pub fn compute_stage_memory(
    profile: &ModelProfile,
    layers: Range<u32>,
    slot_count: u32,
    context_tokens: u32,
) -> StageMemory {
    compute_member_memory(profile, layers, Share::WHOLE, slot_count, context_tokens)
}

/// `compute_stage_memory` for the member of a group that has `share`.
pub fn compute_member_memory(
    profile: &ModelProfile,
    layers: Range<u32>,
    share: Share,
    slot_count: u32,
    context_tokens: u32,
) -> StageMemory {
    let mut memory = StageMemory { scratch_bytes: compute_stage_overhead_bytes(profile), ..StageMemory::default() };
    for layer in layers.clone().map(|layer| profile.select_layer_share(layer, share)) {
        memory.weight_bytes += layer.resident_bytes;
        memory.cache_bytes += layer.count_cache_bytes(slot_count, context_tokens);
    }
    if !share.is_whole() {
        memory.scratch_bytes += compute_exchange_bytes(profile);
    }
    if layers.start == 0 && share.is_first() {
        memory.weight_bytes += profile.embedding.resident_bytes;
    }
    if layers.end as usize == profile.layers.len() {
        memory.weight_bytes += profile.select_head_share(share).resident_bytes;
        memory.scratch_bytes +=
            if share.is_last() { compute_head_overhead_bytes(profile) } else { profile.head_scratch_bytes };
        memory.scratch_bytes += if share.is_whole() { 0 } else { compute_logit_exchange_bytes(profile) };
    }
    memory
}

/// What the prediction layer adds to the memory of a last stage. It needs the embedding and the whole head.
pub fn compute_prediction_memory(
    profile: &ModelProfile,
    (first_layer, share): (u32, Share),
    slot_count: u32,
    context_tokens: u32,
) -> Option<StageMemory> {
    /// The latest accepted one, the latest computed one, and that of the drafts.
    const ROWS_PER_SESSION: u32 = 3;
    let (layer, session_count) = (profile.prediction.as_ref()?, count_max_sessions(slot_count));
    let page_count = count_pages(slot_count, context_tokens) + DRAFT_PAGE_COUNT * session_count;
    let row_bytes = u64::from(ROWS_PER_SESSION * session_count) * profile.activation_bytes_per_token;
    // Drafts extend a copy of the session's state.
    let state_bytes = u64::from(2 * session_count) * layer.state_bytes;
    let embedding_bytes = if first_layer == 0 && share.is_first() { 0 } else { profile.embedding.resident_bytes };
    let head_bytes = profile.head.resident_bytes.saturating_sub(profile.select_head_share(share).resident_bytes);
    Some(StageMemory {
        weight_bytes: layer.resident_bytes + embedding_bytes + head_bytes,
        cache_bytes: u64::from(page_count) * u64::from(PAGE_TOKENS) * layer.kv_bytes_per_token
            + state_bytes
            + row_bytes,
        scratch_bytes: 0,
    })
}

/// `stage` with a cache of experts that lacks `on_disk_bytes`, or with all weights loaded for `None`. Returns `None` if
/// that cache would be too small.
pub fn page_stage(profile: &ModelProfile, stage: &Stage, on_disk_bytes: Option<u64>) -> Option<Stage> {
    let resident_bytes = stage.memory.weight_bytes.checked_add(stage.get_on_disk_bytes())?;
    let mut stage = Stage { expert_paging: None, ..stage.clone() };
    stage.memory.weight_bytes = resident_bytes;
    if let Some(on_disk_bytes) = on_disk_bytes {
        let pageable_bytes = stage.count_pageable_bytes(profile);
        let pinned_bytes = resident_bytes.checked_sub(pageable_bytes).filter(|_| on_disk_bytes <= pageable_bytes)?;
        stage.memory.weight_bytes -= on_disk_bytes;
        stage.expert_paging = Some(ExpertPaging { pinned_bytes, on_disk_bytes });
    }
    Some(stage)
}

/// The memory that every stage needs whatever its layers: working memory, the tokenizer, and pipeline and transfer buffers.
pub fn compute_stage_overhead_bytes(profile: &ModelProfile) -> u64 {
    let batch_bytes = u64::from(profile.max_batch_rows) * profile.activation_bytes_per_token;
    let largest_layer_bytes = profile.layers.iter().map(|layer| layer.disk_bytes).max().unwrap_or(0);
    let transfer_bytes =
        (MAX_UPLOAD_COUNT + MAX_DOWNLOAD_COUNT) as u64 * get_transfer_buffer_bytes(largest_layer_bytes);
    profile.scratch_bytes + profile.tokenizer_bytes + 2 * u64::from(WINDOW_BATCH_COUNT) * batch_bytes + transfer_bytes
}

/// What a member of a group needs beyond that: the sums of the rows in flight, as computed, sent and received.
pub fn compute_exchange_bytes(profile: &ModelProfile) -> u64 {
    /// Packed values take 12 to 16 bits on average. A member holds at most its own, two sets that it sends, and the received ones.
    const BYTES_PER_VALUE: u64 = 8;
    let value_count = profile.activation_bytes_per_token / size_of::<f32>() as u64;
    u64::from(WINDOW_BATCH_COUNT * profile.max_batch_rows) * value_count * BYTES_PER_VALUE
}

/// What a member of the last group needs beyond that: two passes of logits in transit.
fn compute_logit_exchange_bytes(profile: &ModelProfile) -> u64 {
    let token_count = profile.head.division.dense.part_count as usize * VOCABULARY_PART_TOKENS;
    (2 * MAX_LOGIT_ROWS * token_count * size_of::<f32>()) as u64
}

/// What the last stage needs beyond that and its weights: the head's working memory, and one grammar worker.
pub fn compute_head_overhead_bytes(profile: &ModelProfile) -> u64 {
    profile.head_scratch_bytes + profile.grammar_worker_bytes
}

/// The part of the memory of `stage`, which belongs to `chain`, that is left for the tokenizer and grammar workers.
pub fn compute_vocabulary_bytes(profile: &ModelProfile, chain: &Chain, stage: &Stage) -> u64 {
    let profile = ModelProfile { tokenizer_bytes: 0, grammar_worker_bytes: 0, ..profile.clone() };
    let memory =
        compute_member_memory(&profile, stage.get_layers(), stage.share, chain.slot_count, chain.context_tokens);
    stage.memory.scratch_bytes.saturating_sub(memory.scratch_bytes)
}

/// The memory that `stages`, which hold different layers or belong to different models, assign to `node`.
pub fn sum_assigned_bytes<'a>(stages: impl IntoIterator<Item = &'a Stage>, node: NodeId) -> u64 {
    stages.into_iter().filter(|stage| stage.node == node).map(|stage| stage.memory.get_total_bytes()).sum()
}

/// Whether the part of `node` in `stages` exceeds what `budget_bytes` allows.
pub fn is_over_budget(stages: &[Stage], node: NodeId, budget_bytes: u64) -> bool {
    sum_assigned_bytes(stages, node) > get_usable_bytes(budget_bytes)
}

/// The memory of `node` while it runs all of `chains`. Chains of the model that `profile` describes, which must be
/// that of the last chain, share the weights of which they hold equal shares, with the latest chain's cache of experts.
pub fn compute_node_bytes(profile: &ModelProfile, chains: &[&Chain], node: NodeId) -> u64 {
    let mut resident = BTreeSet::new();
    let mut byte_count = 0;
    for chain in chains.iter().rev() {
        for stage in chain.stages.iter().filter(|stage| stage.node == node) {
            byte_count += stage.memory.get_total_bytes();
            if chains.last().is_some_and(|last| last.model == chain.model) {
                let shards = stage.list_shards(chain.get_layer_count()).map(|key| (key, stage.get_shard_share(key)));
                let shared = shards.filter(|&shard| !resident.insert(shard));
                let count_bytes = |(key, share)| {
                    get_share_resident_bytes(profile, key, share) - stage.count_on_disk_bytes(profile, key)
                };
                let shared_bytes: u64 = shared.map(count_bytes).sum();
                byte_count -= shared_bytes.min(stage.memory.weight_bytes);
            }
        }
    }
    byte_count
}

/// The size of a shard on disk and on the wire.
pub fn get_shard_disk_bytes(profile: &ModelProfile, key: ShardKey) -> u64 {
    get_shard(profile, key).map_or(profile.metadata_bytes, |shard| shard.disk_bytes)
}

/// The memory that a loaded shard occupies.
pub fn get_shard_resident_bytes(profile: &ModelProfile, key: ShardKey) -> u64 {
    get_shard(profile, key).map_or(0, |shard| shard.resident_bytes)
}

/// The memory that `share` of a loaded shard occupies. `share` is from `Stage::get_shard_share`.
pub fn get_share_resident_bytes(profile: &ModelProfile, key: ShardKey, share: Share) -> u64 {
    select_share(profile, key, share).map_or(0, |shard| shard.resident_bytes)
}

/// An upper bound on the size of `share` of a shard on disk and on the wire.
pub fn get_share_disk_bytes(profile: &ModelProfile, key: ShardKey, share: Share) -> u64 {
    select_share(profile, key, share).map_or(profile.metadata_bytes, |shard| shard.disk_bytes)
}

/// The size of all weight shards on disk.
pub fn sum_model_disk_bytes(profile: &ModelProfile) -> u64 {
    list_weight_shards(profile).map(|key| get_shard_disk_bytes(profile, key)).sum()
}

/// The weight shards that every chain needs, in layer order.
pub fn list_weight_shards(profile: &ModelProfile) -> impl Iterator<Item = ShardKey> + use<> {
    let layers = (0..profile.layers.len() as u32).map(ShardKey::Layer);
    [ShardKey::Embedding].into_iter().chain(layers).chain([ShardKey::Head])
}

fn select_share(profile: &ModelProfile, key: ShardKey, share: Share) -> Option<ShardProfile> {
    get_shard(profile, key).map(|shard| match key {
        ShardKey::Layer(layer) => profile.select_layer_share(layer, share),
        ShardKey::Head => profile.select_head_share(share),
        _ => shard.clone(),
    })
}

fn get_shard(profile: &ModelProfile, key: ShardKey) -> Option<&ShardProfile> {
    match key {
        ShardKey::Metadata => None,
        ShardKey::Embedding => Some(&profile.embedding),
        ShardKey::Head => Some(&profile.head),
        ShardKey::Prediction => profile.prediction.as_ref(),
        ShardKey::Layer(index) => profile.layers.get(index as usize),
    }
}
