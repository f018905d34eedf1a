//! Groups: members with any shares, batches and exchanges give the bits of the reference.

use super::*;
use layerpool_engine::{Block, TermSums};
use layerpool_types::{StateAccess, StateCapacity};
use rand::seq::IndexedMutRandom;

pub const ARCHITECTURES: [&str; 15] = [
    "llama",
    "qwen2",
    "qwen3",
    "qwen3moe",
    "granitemoe",
    "deepseek2",
    "glm4moe",
    "minimax-m2",
    "smollm3",
    "glm-dsa",
    "gpt-oss",
    "qwen35",
    "qwen35moe",
    "deepseek4",
    "glm5-next",
];

/// One machine of a group, with its own copy of each segment.
struct Member {
    stage: StageModel,
    segments: Vec<OwnedSegment>,
}

impl Member {
    /// Computes the segments in random batches, some of them in the background.
    fn compute_terms(&mut self, pools: &mut [ComputePool], random: &mut ChaCha8Rng, layer: u32, block: Block) {
        let mut pending = std::mem::take(&mut self.segments);
        pending.shuffle(random);
        while !pending.is_empty() {
            let mut batch = pending.split_off(random.random_range(0..pending.len()));
            let pool = pools.choose_mut(random).unwrap();
            if self.stage.get_max_background_rows(pool) > 0 && random.random_bool(0.5) {
                self.stage.start_background_terms(pool, layer, block, batch).unwrap();
                pool.finish_background_passes();
                batch = self.stage.poll_background_layer().unwrap().unwrap();
            } else {
                let (mut segments, mut sums): (Vec<_>, Vec<_>) =
                    batch.iter_mut().map(OwnedSegment::borrow_parts).unzip();
                self.stage.compute_terms(pool, layer, block, &mut segments, &mut sums).unwrap();
            }
            self.segments.extend(batch);
        }
        self.segments.sort_by_key(|segment| segment.state.state_index);
    }
}

fn create_members(fixture: &Fixture, shares: &[Share], page_count: u32, state_count: u32) -> Vec<Member> {
    let (header, layers) = (fixture.model.get_header(), 0..fixture.get_layer_count());
    let create_member = |&share: &Share| {
        let load_part = |&key| load_shard(header, key, share, Isa::detect_best(), &mut fixture.model.open_shard(key));
        let shards = header.shards.keys().map(|key| Arc::new(load_part(key).unwrap())).collect();
        let stage = StageModel::new(header, layers.clone(), share, shards, page_count).unwrap();
        Member {
            stage: stage.with_states(StateCapacity { state_count, snapshot_count: 0 }).unwrap(),
            segments: Vec::new(),
        }
    };
    shares.iter().map(create_member).collect()
}

fn pack_rows(sums: &TermSums, rows: Range<usize>) -> Vec<u8> {
    let mut bytes = Vec::new();
    sums.pack_rows(rows, &mut bytes);
    bytes
}

fn exchange_all_to_all(sums: &mut [&mut TermSums]) {
    let rows = 0..sums[0].get_row_count();
    let contributions = Vec::from_iter(sums.iter().map(|sums| pack_rows(sums, rows.clone())));
    for (index, sums) in sums.iter_mut().enumerate() {
        for offset in 1..contributions.len() {
            sums.add_packed(rows.clone(), &contributions[(index + offset) % contributions.len()]).unwrap();
        }
    }
}

fn scatter_and_gather(sums: &mut [&mut TermSums]) {
    let (row_count, member_count) = (sums[0].get_row_count(), sums.len());
    for owner in 0..member_count {
        let rows = row_count * owner / member_count..row_count * (owner + 1) / member_count;
        let others = (0..member_count).filter(|&index| index != owner);
        for index in others.clone() {
            let bytes = pack_rows(sums[index], rows.clone());
            sums[owner].add_packed(rows.clone(), &bytes).unwrap();
        }
        let total = pack_rows(sums[owner], rows.clone());
        others.for_each(|index| sums[index].set_packed(rows.clone(), &total).unwrap());
    }
}

fn run_group(members: &mut [Member], pools: &mut [ComputePool], random: &mut ChaCha8Rng) {
    for (layer, block) in members[0].stage.get_layer_range().flat_map(|layer| Block::ALL.map(|block| (layer, block))) {
        members.iter_mut().for_each(|member| member.compute_terms(pools, random, layer, block));
        for index in 0..members[0].segments.len() {
            let mut sums = Vec::from_iter(members.iter_mut().map(|member| &mut member.segments[index].sums));
            [exchange_all_to_all, scatter_and_gather].choose(random).unwrap()(&mut sums);
        }
        for Member { stage, segments } in members.iter_mut() {
            for OwnedSegment { activations, sums, .. } in segments {
                stage.apply_sums(pools.choose_mut(random).unwrap(), activations, sums).unwrap();
            }
        }
    }
}

/// Shares of which some are too small for any term.
fn draw_shares(random: &mut ChaCha8Rng, member_count: usize) -> Vec<Share> {
    let mut draw_weight = |_| if random.random_bool(0.15) { 0.001 } else { random.random_range(0.2..1.0) };
    Share::divide_whole(&Vec::from_iter((0..member_count).map(&mut draw_weight)))
}

fn assert_group_is_exact(spec: &SyntheticSpec, lengths: &[usize], shares: &[Share], random: &mut ChaCha8Rng) {
    let (fixture, mut pools) = (Fixture::new(spec), create_varied_pools());
    let sequences = Vec::from_iter(lengths.iter().map(|&length| draw_tokens(random, length)));
    let expected = Vec::from_iter(sequences.iter().map(|tokens| fixture.compute_reference_logits(tokens)));
    let (sequence_count, sequence_pages) =
        (lengths.len() as u32, (*lengths.iter().max().unwrap() as u32).div_ceil(PAGE_TOKENS));
    let mut members = create_members(&fixture, shares, sequence_count * sequence_pages, sequence_count);
    let (mut whole_stage, mut positions) = (fixture.create_stage(0..1, 1), vec![0; lengths.len()]);
    while positions != lengths {
        let row_limit = *[1, 3, 20, whole_stage.get_max_batch_rows() / lengths.len()].choose(random).unwrap();
        let parts = Vec::from_iter(positions.iter_mut().zip(lengths).map(|(position, &length)| {
            let end = length.min(*position + random.random_range(1..=row_limit));
            std::mem::replace(position, end)..end
        }));
        for member in &mut members {
            member.segments =
                Vec::from_iter(parts.iter().zip(&sequences).zip(0..).map(|((part, tokens), state_index)| {
                    OwnedSegment {
                        activations: embed_tokens(&whole_stage, &tokens[part.clone()]),
                        start_position: part.start as u32,
                        page_table: Vec::from_iter(state_index * sequence_pages..(state_index + 1) * sequence_pages),
                        state: StateAccess { state_index, ..StateAccess::default() },
                        sums: member.segments.pop().map(|segment| segment.sums).unwrap_or_default(),
                    }
                }));
        }
        run_group(&mut members, &mut pools, random);
        for (sequence, part) in parts.into_iter().enumerate() {
            let get_bits =
                |member: &Member| bytemuck::pod_collect_to_vec::<f32, u32>(&member.segments[sequence].activations);
            assert!(
                members.iter().all(|member| get_bits(member) == get_bits(&members[0])),
                "{}: members differ",
                spec.name
            );
            let logits = compute_logits(&mut whole_stage, &mut pools[1], &members[0].segments[sequence].activations);
            assert!(logits == expected[sequence][part.clone()], "{}, {shares:?}: positions {part:?}", spec.name);
        }
    }
}

/// Six query heads for each KV head, and hidden units for several terms.
fn build_divisible_spec(architecture: &str, tensor_type: TensorType) -> SyntheticSpec {
    let small = SyntheticSpec { tensor_type, ..SyntheticSpec::build_small(architecture) };
    match tensor_type.get_block_columns() {
        256 => SyntheticSpec {
            hidden_size: 256,
            head_count: 12,
            kv_head_count: 2,
            feed_forward_size: 768,
            layer_count: 2,
            ..small
        },
        _ => SyntheticSpec { head_count: 12, kv_head_count: 2, feed_forward_size: 160, ..small },
    }
}

#[test]
fn every_architecture_is_exact_under_random_shares() {
    for (seed, architecture) in (0..).zip(ARCHITECTURES) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        for member_count in [2, 7] {
            let shares = draw_shares(random, member_count);
            assert_group_is_exact(&SyntheticSpec::build_small(architecture), &[140, 30, 1], &shares, random);
        }
    }
}

#[test]
fn shares_that_divide_the_queries_of_a_kv_head_are_exact() {
    for (seed, architecture) in
        (0..).zip(["llama", "qwen3moe", "glm4moe", "gpt-oss", "qwen35moe", "deepseek2", "glm-dsa"])
    {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        for member_count in [3, 5] {
            let shares = draw_shares(random, member_count);
            assert_group_is_exact(&build_divisible_spec(architecture, TensorType::Q8_0), &[100, 9], &shares, random);
        }
    }
}

#[test]
fn float_and_wide_block_types_are_exact_under_random_shares() {
    for (seed, tensor_type) in (0..).zip([TensorType::F32, TensorType::BF16, TensorType::Q4_K]) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        for architecture in ["llama", "qwen3moe"] {
            let shares = draw_shares(random, 4);
            assert_group_is_exact(&build_divisible_spec(architecture, tensor_type), &[70, 9], &shares, random);
        }
    }
}

#[test]
fn long_contexts_are_exact_when_the_threads_of_members_split_them() {
    let spec = SyntheticSpec { layer_count: 1, context_limit: 2560, ..build_divisible_spec("llama", TensorType::Q8_0) };
    let shares = Share::divide_whole(&[1.0, 7.0, 4.0]);
    assert_group_is_exact(&spec, &[2500], &shares, &mut ChaCha8Rng::seed_from_u64(1));
}

/// Runs each of `rows` as a sequence of its own, in a group and alone, and returns the equal results.
fn run_extreme_rows(fixture: &Fixture, rows: &[Vec<f32>]) -> Vec<Vec<f32>> {
    let (random, mut pools) = (&mut ChaCha8Rng::seed_from_u64(1), create_varied_pools());
    let create_segments = || {
        Vec::from_iter(rows.iter().zip(0..).map(|(row, state_index)| OwnedSegment {
            activations: row.clone(),
            start_position: 0,
            page_table: vec![state_index],
            state: StateAccess { state_index, ..StateAccess::default() },
            sums: TermSums::default(),
        }))
    };
    let row_count = rows.len() as u32;
    let mut members = create_members(fixture, &Share::divide_whole(&[1.0, 2.0, 1.0]), row_count, row_count);
    members.iter_mut().for_each(|member| member.segments = create_segments());
    run_group(&mut members, &mut pools, random);
    let (mut expected, layers) = (create_segments(), 0..fixture.get_layer_count());
    for segment in &mut expected {
        let mut stage = fixture.create_stage(layers.clone(), row_count);
        stage.run_layers(&mut pools[0], layers.clone(), &mut [segment.borrow_parts().0]).unwrap();
    }
    for (segment, expected) in members.iter().flat_map(|member| member.segments.iter().zip(&expected)) {
        assert_eq!(
            bytemuck::cast_slice::<f32, u32>(&segment.activations),
            bytemuck::cast_slice::<f32, u32>(&expected.activations)
        );
    }
    expected.into_iter().map(|segment| segment.activations).collect()
}

#[test]
fn zero_tiny_and_massive_residuals_are_exact_and_only_a_row_that_is_not_finite_becomes_nan() {
    for (architecture, tensor_type) in [("qwen2", TensorType::F32), ("glm4moe", TensorType::Q8_0)] {
        let fixture = Fixture::new(&SyntheticSpec { tensor_type, ..SyntheticSpec::build_small(architecture) });
        let embedding = embed_tokens(&fixture.create_stage(0..1, 1), &[7]);
        let scale_row = |factor: f32| Vec::from_iter(embedding.iter().map(|value| value * factor));
        let replace_first = |value: f32| [&[value], &embedding[1..]].concat();
        let rows = [
            [0.0, 1e-30, 1e-3, 1.0, 1e15].map(scale_row).as_slice(),
            &[1e5, f32::INFINITY, f32::NAN].map(replace_first),
        ]
        .concat();
        for (index, result) in run_extreme_rows(&fixture, &rows).iter().enumerate() {
            let is_expected = |value: &f32| if index < 6 { value.is_finite() } else { value.is_nan() };
            assert!(result.iter().all(is_expected), "{architecture}: row {index}");
        }
    }
}

#[test]
fn a_term_that_overflows_makes_its_row_nan() {
    let fixture = Fixture::new(&SyntheticSpec::build_small("llama"));
    for (residual_scale, is_nan) in [(1e8, false), (1e14, true)] {
        let mut header = fixture.model.get_header().clone();
        header.config.residual_scale = residual_scale;
        let mut stage = StageModel::new(&header, 0..1, Share::WHOLE, fixture.shards.clone(), 1).unwrap();
        let activations = &mut embed_tokens(&stage, &[7]);
        let segment = Segment { activations, start_position: 0, page_table: &[0], state: Default::default() };
        stage.run_layers(&mut create_pool(), 0..1, &mut [segment]).unwrap();
        assert!(activations.iter().all(|value| value.is_nan() == is_nan), "residual_scale {residual_scale}");
    }
}

#[test]
fn a_member_cannot_run_a_layer_alone_or_with_the_sums_of_other_rows() {
    let (fixture, mut pool) = (Fixture::new(&SyntheticSpec::build_small("llama")), create_pool());
    let mut stage = create_members(&fixture, &Share::divide_whole(&[1.0, 1.0]), 1, 1).remove(0).stage;
    let (activations, sums) = (&mut embed_tokens(&stage, &[7, 8]), &mut TermSums::default());
    let segments = &mut [Segment { activations, start_position: 0, page_table: &[0], state: Default::default() }];
    let mut messages = vec![
        stage.run_layers(&mut pool, 0..1, segments).unwrap_err().to_string(),
        stage.compute_terms(&mut pool, 0, Block::Attention, segments, &mut []).unwrap_err().to_string(),
    ];
    stage.compute_terms(&mut pool, 0, Block::Attention, segments, &mut [sums]).unwrap();
    messages
        .push(stage.apply_sums(&mut pool, &mut activations[..stage.get_row_width()], sums).unwrap_err().to_string());
    for (message, expected) in messages.iter().zip(["a share of 50%", "sums has 0 entries", "expected 2 rows"]) {
        assert!(message.contains(expected), "{message}");
    }
}
