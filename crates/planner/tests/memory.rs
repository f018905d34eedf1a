//! Memory accounting against figures that are calculated from a small profile.

use layerpool_planner::*;
use layerpool_types::*;
use std::ops::Range;

const NODES: [NodeId; 2] = [NodeId([1; 32]), NodeId([2; 32])];

/// Each shard has its own decimal digit, so that a sum shows which shards it includes.
fn build_profile() -> ModelProfile {
    let build_shard = |resident_bytes: u64, kv_bytes_per_token| ShardProfile {
        disk_bytes: resident_bytes * 1280,
        resident_bytes,
        kv_bytes_per_token,
        ..ShardProfile::default()
    };
    ModelProfile {
        embedding: build_shard(1, 0),
        layers: vec![build_shard(10, 3), build_shard(1000, 5), build_shard(100, 7)],
        head: build_shard(10_000, 0),
        metadata_bytes: 9,
        activation_bytes_per_token: 40,
        max_batch_rows: 50,
        scratch_bytes: 600,
        head_scratch_bytes: 70,
        tokenizer_bytes: 2,
        grammar_worker_bytes: 4,
        ..ModelProfile::default()
    }
}

/// `placement` lists (node index, layers).
fn build_chain(model_byte: u8, placement: [(usize, Range<u32>); 2]) -> Chain {
    let stages = placement.map(|(node_index, layers)| {
        Stage::new(
            NODES[node_index],
            layers.start,
            layers.len() as u32,
            compute_stage_memory(&build_profile(), layers, 2, 64),
        )
    });
    Chain { epoch: 1, model: ContentHash([model_byte; 32]), slot_count: 2, context_tokens: 64, stages: stages.into() }
}

#[test]
fn required_budget_is_the_smallest_that_has_enough_usable_bytes() {
    assert_eq!([0, 100, 199, 48_000_000_000].map(get_usable_bytes), [0, 97, 193, 46_560_000_000]);
    for assigned_bytes in (1..300).chain([420_000_000_001, u64::MAX / 2]) {
        let budget_bytes = get_required_budget_bytes(assigned_bytes);
        assert!(
            get_usable_bytes(budget_bytes - 1) < assigned_bytes && assigned_bytes <= get_usable_bytes(budget_bytes)
        );
    }
    assert_eq!(get_required_budget_bytes(u64::MAX), u64::MAX);
}

#[test]
fn overhead_has_the_window_in_both_directions_and_every_transfer_buffer() {
    let transfer_count = (MAX_UPLOAD_COUNT + MAX_DOWNLOAD_COUNT) as u64;
    let expected_bytes = 602 + 4000 * u64::from(WINDOW_BATCH_COUNT) + 10_000 * transfer_count;
    assert_eq!(compute_stage_overhead_bytes(&build_profile()), expected_bytes);
}

#[test]
fn stage_has_whole_pages_and_the_embedding_or_head_only_at_the_ends() {
    let profile = build_profile();
    for (layers, weight_bytes, token_bytes, head_bytes) in
        [(0..1, 11, 3, 0), (1..2, 1000, 5, 0), (1..3, 11_100, 12, 74), (0..3, 11_111, 15, 74)]
    {
        for (context_tokens, position_count) in [(128, 384), (129, 576)] {
            let scratch_bytes = compute_stage_overhead_bytes(&profile) + head_bytes;
            let expected = StageMemory { weight_bytes, cache_bytes: token_bytes * position_count, scratch_bytes };
            assert_eq!(compute_stage_memory(&profile, layers.clone(), 3, context_tokens), expected);
        }
    }
}

#[test]
fn every_stage_has_the_tokenizer_and_the_last_a_grammar_worker_unless_its_chain_assigns_less() {
    let mut chain = build_chain(1, [(0, 0..1), (1, 1..3)]);
    for (missing_bytes, expected) in [(0, [2, 6]), (3, [0, 3])] {
        chain.stages.iter_mut().for_each(|stage| stage.memory.scratch_bytes -= missing_bytes);
        assert_eq!(
            [0, 1].map(|index| compute_vocabulary_bytes(&build_profile(), &chain, &chain.stages[index])),
            expected
        );
    }
}

#[test]
fn budget_covers_all_stages_of_a_node_and_none_of_another() {
    let stages =
        [build_chain(1, [(0, 0..1), (1, 1..3)]).stages, build_chain(2, [(1, 0..2), (0, 2..3)]).stages].concat();
    let assigned_bytes = stages[0].memory.get_total_bytes() + stages[3].memory.get_total_bytes();
    assert_eq!(sum_assigned_bytes(&stages, NODES[0]), assigned_bytes);
    let budget_bytes = get_required_budget_bytes(assigned_bytes);
    let budgets = [budget_bytes - 1, budget_bytes, 2 * budget_bytes];
    assert_eq!(budgets.map(|budget_bytes| is_over_budget(&stages, NODES[0], budget_bytes)), [true, false, false]);
}

#[test]
fn overlapping_chains_share_weights_only_within_one_model() {
    let old_chain = build_chain(1, [(0, 0..1), (1, 1..3)]);
    for (model_byte, shared_bytes) in [(1, [11, 10_100]), (2, [0, 0])] {
        let new_chain = build_chain(model_byte, [(0, 0..2), (1, 2..3)]);
        for (node, shared_bytes) in NODES.into_iter().zip(shared_bytes) {
            let separate_bytes = sum_assigned_bytes(old_chain.stages.iter().chain(&new_chain.stages), node);
            assert_eq!(
                compute_node_bytes(&build_profile(), &[&old_chain, &new_chain], node),
                separate_bytes - shared_bytes
            );
        }
    }
}

#[test]
fn metadata_takes_disk_space_but_is_no_weight_shard() {
    let (profile, keys) = (build_profile(), [ShardKey::Metadata, ShardKey::Layer(2)]);
    assert_eq!(keys.map(|key| get_shard_disk_bytes(&profile, key)), [9, 128_000]);
    assert_eq!(keys.map(|key| get_shard_resident_bytes(&profile, key)), [0, 100]);
    assert_eq!(sum_model_disk_bytes(&profile), 11_111 * 1280);
}

#[test]
#[should_panic(expected = "known bug earlier-chain-lacks-tokenizer-memory")]
fn chain_without_the_memory_of_its_tokenizer_may_not_serve() {
    let (profile, mut chain) = (build_profile(), build_chain(0, [(0, 0..1), (1, 1..3)]));
    assert_eq!(check_chain(&profile, &chain, MemoryCheck::LayersOnly), Ok(()));
    chain.stages[0].memory.scratch_bytes -= profile.tokenizer_bytes;
    let result = check_chain(&profile, &chain, MemoryCheck::LayersOnly);
    assert!(result.is_err(), "known bug earlier-chain-lacks-tokenizer-memory");
}
