//! Layers with state: rewinds, snapshots and their transfer.

use super::*;
use layerpool_types::{
    MAX_TENTATIVE_ROWS, ShardProfile, SnapshotAllocation, SnapshotTarget, StateAccess, StateCapacity,
};

const SEQUENCE_COUNT: u32 = 18;

fn create_target(position: u32, index: u32) -> SnapshotTarget {
    SnapshotTarget { position, allocation: SnapshotAllocation { index, version: 0 } }
}

/// The snapshot at the end of a page has that page's index.
struct Sequence {
    tokens: Vec<u32>,
    expected_logits: Vec<Vec<u32>>,
    state_index: u32,
    page_table: Vec<u32>,
    /// The positions that have run with their own tokens.
    valid_count: usize,
}

impl Sequence {
    /// The start, the tokens and the state access of the next segment, which may end with wrong tokens.
    fn draw_segment(&mut self, random: &mut ChaCha8Rng, max_row_count: usize) -> (usize, Vec<u32>, StateAccess) {
        let mut state = StateAccess { state_index: self.state_index, ..StateAccess::default() };
        let page_count = self.valid_count / PAGE_TOKENS as usize;
        if page_count > 0 && random.random_bool(0.1) {
            self.valid_count = page_count * PAGE_TOKENS as usize;
            state.source_snapshot = Some(self.page_table[page_count - 1]);
        }
        let (start, row_count) = (self.valid_count, random.random_range(1..=max_row_count));
        let mut tokens = self.tokens[start..self.tokens.len().min(start + row_count)].to_vec();
        state.tentative_count = *[0, 1, 5, MAX_TENTATIVE_ROWS].choose(random).unwrap();
        let wrong_count = random.random_range(0..=tokens.len().min(state.tentative_count as usize));
        tokens.iter_mut().rev().take(wrong_count).for_each(|token| *token ^= 1);
        self.valid_count += tokens.len() - wrong_count;
        for index in start as u32 / PAGE_TOKENS..(start + tokens.len()) as u32 / PAGE_TOKENS {
            state.snapshot_targets.push(create_target((index + 1) * PAGE_TOKENS, self.page_table[index as usize]));
        }
        (start, tokens, state)
    }
}

/// Each restored snapshot has passed through an export and an import.
fn assert_random_rewinds_are_exact(spec: &SyntheticSpec, sequence_pages: u32, seed: u64) {
    let (fixture, random) = (Fixture::new(spec), &mut ChaCha8Rng::seed_from_u64(seed));
    let mut sequences = Vec::from_iter((0..SEQUENCE_COUNT).map(|state_index| {
        let tokens = draw_tokens(random, if state_index < 3 { (sequence_pages * PAGE_TOKENS) as usize } else { 9 });
        let page_table = Vec::from_iter(state_index * sequence_pages..(state_index + 1) * sequence_pages);
        Sequence {
            expected_logits: fixture.compute_reference_logits(&tokens),
            tokens,
            state_index,
            page_table,
            valid_count: 0,
        }
    }));
    let (page_count, profile) = (SEQUENCE_COUNT * sequence_pages, build_profile(fixture.model.get_header()).unwrap());
    let capacity = StateCapacity { state_count: SEQUENCE_COUNT, snapshot_count: page_count + SEQUENCE_COUNT };
    let cut = random.random_range(1..fixture.get_layer_count());
    let mut stages = [0..cut, cut..fixture.get_layer_count()]
        .map(|layers| fixture.create_stage(layers, page_count).with_states(capacity).unwrap());
    let mut pools = create_varied_pools();
    while !sequences.is_empty() {
        sequences.shuffle(random);
        let max_row_count =
            (stages[0].get_max_batch_rows() / sequences.len()).min(*[1, 7, 40, 200].choose(random).unwrap());
        let parts = Vec::from_iter(sequences.iter_mut().map(|sequence| sequence.draw_segment(random, max_row_count)));
        let mut rows = Vec::from_iter(parts.iter().map(|(_, tokens, _)| embed_tokens(&stages[0], tokens)));
        let mut segments = Vec::new();
        for (((start, _, mut state), activations), sequence) in parts.into_iter().zip(&mut rows).zip(&sequences) {
            if let Some(index) = &mut state.source_snapshot {
                let source_index = std::mem::replace(index, page_count + state.state_index);
                for stage in &mut stages {
                    let part_bytes = stage.get_snapshot_part_bytes();
                    let mut bytes = vec![
                        1;
                        profile.list_snapshot_sections(stage.get_layer_range(), Share::WHOLE).len()
                            * part_bytes
                    ];
                    stage.export_snapshot(source_index, 0, &mut bytes).unwrap();
                    for (part, bytes) in bytes.chunks(part_bytes).enumerate() {
                        stage.import_snapshot(*index, part, bytes).unwrap();
                    }
                }
            }
            segments.push(Segment {
                activations,
                start_position: start as u32,
                page_table: &sequence.page_table,
                state,
            });
        }
        for stage in &mut stages {
            for layer in stage.get_layer_range() {
                let pool_index = random.random_range(0..pools.len());
                stage.run_layers(&mut pools[pool_index], layer..layer + 1, &mut segments).unwrap();
            }
        }
        for (segment, sequence) in segments.iter().zip(&sequences) {
            let positions = segment.start_position as usize..sequence.valid_count;
            let logits = compute_logits(&mut stages[1], &mut pools[1], segment.activations);
            assert!(logits.starts_with(&sequence.expected_logits[positions.clone()]), "{}: {positions:?}", spec.name);
        }
        sequences.retain(|sequence| sequence.valid_count < sequence.tokens.len());
    }
}

#[test]
fn layers_with_state_are_exact_under_random_rewinds_and_snapshots() {
    for (seed, architecture) in (0..).zip(["qwen35", "qwen35moe"]) {
        assert_random_rewinds_are_exact(&SyntheticSpec::build_small(architecture), 5, seed);
    }
    let spec = SyntheticSpec { head_size: 256, layer_count: 2, ..SyntheticSpec::build_small("qwen35") };
    assert_random_rewinds_are_exact(&SyntheticSpec { tensor_type: TensorType::BF16, head_count: 2, ..spec }, 5, 9);
}

#[test]
fn channel_decays_and_pooled_index_keys_are_exact_under_random_rewinds_and_snapshots() {
    let spec = SyntheticSpec::build_small("glm5-next");
    assert_random_rewinds_are_exact(&SyntheticSpec { layer_count: 8, ..spec.clone() }, 5, 16);
    assert_random_rewinds_are_exact(&SyntheticSpec { tensor_type: TensorType::BF16, head_size: 128, ..spec }, 5, 17);
}

#[test]
fn windows_and_sinks_are_exact_in_long_contexts() {
    assert_random_rewinds_are_exact(
        &SyntheticSpec { kv_head_count: 4, ..SyntheticSpec::build_small("gpt-oss") },
        5,
        10,
    );
    assert_random_rewinds_are_exact(&SyntheticSpec::build_small("gpt-oss"), 40, 13);
}

#[test]
fn compressed_attention_is_exact_under_random_rewinds_and_snapshots() {
    let spec = SyntheticSpec::build_small("deepseek4");
    assert_random_rewinds_are_exact(&SyntheticSpec { tensor_type: TensorType::MXFP4, ..spec.clone() }, 18, 14);
    assert_random_rewinds_are_exact(&SyntheticSpec { tensor_type: TensorType::BF16, head_count: 18, ..spec }, 5, 15);
}

#[test]
fn every_sequence_of_a_large_batch_continues_its_own_window() {
    for architecture in ["gpt-oss", "deepseek4"] {
        let (fixture, random) =
            (Fixture::new(&SyntheticSpec::build_small(architecture)), &mut ChaCha8Rng::seed_from_u64(5));
        let sequences = Vec::from_iter((0..70).map(|page| (draw_tokens(random, 9), [page])));
        let capacity = StateCapacity { state_count: 70, snapshot_count: 0 };
        let (mut stage, mut pool) = (fixture.create_stage(0..4, 70).with_states(capacity).unwrap(), create_pool());
        let (mut rows, row_width) = (Vec::new(), stage.get_row_width());
        for start_position in 0..9 {
            rows = embed_tokens(
                &stage,
                &Vec::from_iter(sequences.iter().map(|(tokens, _)| tokens[start_position as usize])),
            );
            let segments = rows.chunks_mut(row_width).zip(&sequences).map(|(activations, (_, page_table))| {
                let state = StateAccess { state_index: page_table[0], ..StateAccess::default() };
                Segment { activations, start_position, page_table, state }
            });
            stage.run_layers(&mut pool, 0..4, &mut Vec::from_iter(segments)).unwrap();
        }
        let expected = sequences.iter().flat_map(|(tokens, _)| fixture.compute_reference_logits(tokens).pop());
        assert!(expected.eq(compute_logits(&mut stage, &mut pool, &rows)), "{architecture}");
    }
}

#[test]
fn a_row_with_an_unknown_token_is_an_error() {
    let fixture = Fixture::new(&SyntheticSpec::build_small("deepseek4"));
    let mut stage = fixture.create_stage(0..1, 1);
    let activations = &mut embed_tokens(&stage, &[1]);
    activations[fixture.model.get_header().config.get_token_column().unwrap()] = f32::from_bits(260);
    let segment = Segment { activations, start_position: 0, page_table: &[0], state: StateAccess::default() };
    let message = stage.run_layers(&mut create_pool(), 0..1, &mut [segment]).unwrap_err().to_string();
    assert!(message.contains("token 260 is not below"), "{message}");
}

#[test]
fn profiles_count_no_position_outside_a_window() {
    let [gpt_oss, deepseek] = [Preset::GptOss, Preset::DeepSeek4]
        .map(|preset| build_profile(preset.get_spec().open_model().unwrap().get_header()).unwrap());
    let get_sizes = |layer: &ShardProfile| [layer.kv_bytes_per_token, layer.snapshot_bytes];
    assert_eq!(Vec::from_iter(gpt_oss.layers[..2].iter().map(get_sizes)), [[0, 128 * 8 * 260], [8 * 260, 0]]);
    let window_bytes = (127 * 1028u64).next_multiple_of(64);
    assert_eq!(
        Vec::from_iter(deepseek.layers[1..4].iter().map(get_sizes)),
        [[0, window_bytes], [(1028 + 260) / 4, window_bytes + 4 * 16 * (512 + 128)], [17, window_bytes + 64 * 8 * 512]]
    );
    assert_eq!(deepseek.activation_bytes_per_token, 4 * (4 * 4096 + 1));
    let expected_operations = 2.0 * 64.0 * (640.0 * 1024.0 + 7500.0 * 128.0);
    assert_eq!(deepseek.layers[2].count_attention_operations(30_000.0), expected_operations);
}

#[test]
fn segment_that_does_not_continue_its_state_is_an_error() {
    let mut stage = Fixture::new(&SyntheticSpec::build_small("qwen35")).create_stage(0..1, 2).with_slots(1).unwrap();
    let mut run_segments = |start_position, state: StateAccess, segment_count| {
        let mut rows = vec![embed_tokens(&stage, &[1; 40]); segment_count];
        let segments = rows.iter_mut().map(|activations| Segment {
            activations,
            start_position,
            page_table: &[0, 1],
            state: state.clone(),
        });
        stage.run_layers(&mut create_pool(), 0..1, &mut Vec::from_iter(segments))
    };
    let state = StateAccess { tentative_count: 3, ..StateAccess::default() };
    run_segments(0, state.clone(), 1).unwrap();
    let write_snapshot =
        |position, index| StateAccess { snapshot_targets: vec![create_target(position, index)], ..state };
    for (start_position, state, segment_count, expected) in [
        (36, state.clone(), 1, "position 36; expected 37 to 40"),
        (41, state.clone(), 1, "position 41; expected 37 to 40"),
        (40, state.clone(), 2, "2 segments have state_index 0"),
        (0, StateAccess { state_index: 3, ..state.clone() }, 1, "below state_count 3"),
        (0, StateAccess { tentative_count: 33, ..state.clone() }, 1, "tentative_count 33"),
        (40, write_snapshot(64, 8), 1, "snapshot 8 is not below"),
        (40, write_snapshot(65, 0), 1, "a page boundary in 41..=80"),
        (40, write_snapshot(128, 0), 1, "a page boundary in 41..=80"),
        (40, StateAccess { source_snapshot: Some(1), ..write_snapshot(64, 1) }, 1, "an unused snapshot"),
    ] {
        let message = run_segments(start_position, state, segment_count).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    run_segments(37, state, 1).unwrap();
}

#[test]
fn the_profile_of_qwen_counts_its_states() {
    let profile = build_profile(Preset::Qwen.get_spec().open_model().unwrap().get_header()).unwrap();
    let (matrix_bytes, row_bytes) = (64 * 128 * 128 * 4, (12_288 + 2 * 64) * 4);
    let expected_bytes = 18 * (64 + matrix_bytes + 35 * row_bytes) + 28 * (matrix_bytes + 3 * row_bytes);
    assert_eq!(
        [2, 3].map(|layer| profile.layers[layer].count_cache_bytes(6, 32_768)),
        [expected_bytes, 6 * 32_768 * 2056]
    );
    assert_eq!(profile.list_page_sections(2..9, Share::WHOLE), Vec::from_iter(0..4));
    assert_eq!(profile.list_snapshot_sections(2..9, Share::WHOLE), Vec::from_iter(242..247));
}
