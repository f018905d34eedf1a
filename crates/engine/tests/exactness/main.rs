//! The same bits for any thread count, instruction set, batch, chunking, page assignment and split into stages.

mod experts;
mod groups;
mod shares;
mod states;

use layerpool_engine::{
    ComputePool, EngineError, Isa, LoadedShard, OwnedSegment, PageAccess, Reference, Segment, StageModel,
    build_profile, load_all_shards, load_shard,
};
use layerpool_kernels::TensorType;
use layerpool_model::{LatentShape, ModelFile, Preset, SyntheticSpec};
use layerpool_types::{
    FinishReason, GenerationEvent, GenerationRequest, INTERLEAVED_ROWS, PAGE_TOKENS, ShardKey, Share,
};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::io::Read;
use std::ops::Range;
use std::sync::Arc;

struct Fixture {
    model: ModelFile,
    shards: Vec<Arc<LoadedShard>>,
}

impl Fixture {
    fn new(spec: &SyntheticSpec) -> Self {
        let model = spec.open_model().unwrap();
        let shards = load_all_shards(&model, &mut create_pool()).unwrap();
        Self { model, shards }
    }

    fn create_stage(&self, layers: Range<u32>, page_count: u32) -> StageModel {
        StageModel::new(self.model.get_header(), layers, Share::WHOLE, self.shards.clone(), page_count).unwrap()
    }

    fn get_layer_count(&self) -> u32 {
        self.model.get_header().config.layer_count as u32
    }

    fn compute_reference_logits(&self, tokens: &[u32]) -> Vec<Vec<u32>> {
        let mut reference = Reference::load_model(&self.model, tokens.len() as u32, 1, Isa::detect_best()).unwrap();
        let mut rows = Vec::new();
        reference.evaluate_tokens(tokens, |_, logits| rows.push(convert_to_bits(logits))).unwrap();
        rows
    }
}

fn create_pool() -> ComputePool {
    ComputePool::new(1, Isa::detect_best()).unwrap()
}

/// Different thread counts, on all instruction sets.
fn create_varied_pools() -> Vec<ComputePool> {
    let isas: Vec<Isa> = Isa::list_supported().collect();
    let pools: Vec<_> = [1, 2, 3, 4, 7]
        .iter()
        .zip(isas.iter().cycle())
        .map(|(&count, &isa)| ComputePool::new(count, isa).unwrap())
        .collect();
    pools.iter().for_each(|pool| pool.set_spin_duration(std::time::Duration::from_micros(20)));
    pools
}

fn convert_to_bits(values: &[f32]) -> Vec<u32> {
    assert!(values.iter().all(|value| value.is_finite()));
    values.iter().map(|value| value.to_bits()).collect()
}

fn draw_tokens(random: &mut ChaCha8Rng, count: usize) -> Vec<u32> {
    (0..count).map(|_| random.random_range(0..256)).collect()
}

fn embed_tokens(stage: &StageModel, tokens: &[u32]) -> Vec<f32> {
    let mut activations = vec![0.0; tokens.len() * stage.get_row_width()];
    stage.embed_tokens(tokens, &mut activations).unwrap();
    activations
}

fn compute_logits(stage: &mut StageModel, pool: &mut ComputePool, activations: &[f32]) -> Vec<Vec<u32>> {
    let rows: Vec<&[f32]> = activations.chunks(stage.get_row_width()).collect();
    let mut logits = Vec::new();
    stage.compute_logits(pool, &rows, |_, row| logits.push(convert_to_bits(row))).unwrap();
    logits
}

/// Runs sequences of `lengths` in random batches through random stages, each layer on a random pool.
fn assert_random_schedule_is_exact(spec: &SyntheticSpec, lengths: &[usize], seed: u64) {
    let (fixture, random) = (Fixture::new(spec), &mut ChaCha8Rng::seed_from_u64(seed));
    let sequences: Vec<Vec<u32>> = lengths.iter().map(|&length| draw_tokens(random, length)).collect();
    let expected: Vec<_> = sequences.iter().map(|tokens| fixture.compute_reference_logits(tokens)).collect();

    let pages_per_sequence = lengths.iter().max().unwrap().div_ceil(PAGE_TOKENS as usize);
    let mut pages: Vec<u32> = (0..(pages_per_sequence * lengths.len()) as u32).collect();
    pages.shuffle(random);
    let page_tables: Vec<&[u32]> = pages.chunks(pages_per_sequence).collect();
    let cut = random.random_range(1..fixture.get_layer_count());
    let mut stages =
        [0..cut, cut..fixture.get_layer_count()].map(|layers| fixture.create_stage(layers, pages.len() as u32));
    let mut pools = create_varied_pools();

    let mut positions = vec![0; lengths.len()];
    while positions != lengths {
        let mut free_rows = stages[0].get_max_batch_rows();
        let mut parts = Vec::new();
        let row_limit = *[1, 1, 3, 20, free_rows].choose(random).unwrap();
        for _ in 0..*[1, 2, 6, 40].choose(random).unwrap() {
            let sequence = random.random_range(0..lengths.len());
            let start = positions[sequence];
            let row_count = random.random_range(1..=row_limit).min(free_rows).min(lengths[sequence] - start);
            parts.push((sequence, start, embed_tokens(&stages[0], &sequences[sequence][start..start + row_count])));
            positions[sequence] += row_count;
            free_rows -= row_count;
        }
        for stage in &mut stages {
            for layer in stage.get_layer_range() {
                parts.shuffle(random);
                let segments = parts.iter_mut().map(|(sequence, start, activations)| Segment {
                    activations,
                    start_position: *start as u32,
                    page_table: page_tables[*sequence],
                    state: Default::default(),
                });
                let pool_index = random.random_range(0..pools.len());
                stage.run_layers(&mut pools[pool_index], layer..layer + 1, &mut segments.collect::<Vec<_>>()).unwrap();
            }
        }
        for (sequence, start, activations) in parts {
            let pool_index = random.random_range(0..pools.len());
            for (position, actual) in
                (start..).zip(compute_logits(&mut stages[1], &mut pools[pool_index], &activations))
            {
                assert!(
                    actual == expected[sequence][position],
                    "{}: sequence {sequence}, position {position}",
                    spec.name
                );
            }
        }
    }
}

#[test]
fn every_architecture_is_exact_under_random_schedules() {
    for (seed, architecture) in (0..).zip([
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
    ]) {
        assert_random_schedule_is_exact(&SyntheticSpec::build_small(architecture), &[330, 150, 65, 1], seed);
    }
}

#[test]
fn float_weights_are_exact_under_random_schedules() {
    for (tensor_type, architecture) in
        [(TensorType::F32, "deepseek2"), (TensorType::F16, "llama"), (TensorType::BF16, "qwen3moe")]
    {
        let spec = SyntheticSpec { tensor_type, ..SyntheticSpec::build_small(architecture) };
        assert_random_schedule_is_exact(&spec, &[130, 40], 7);
    }
}

#[test]
fn long_contexts_are_exact_when_threads_split_them() {
    for kv_head_count in [1, 2] {
        let spec =
            SyntheticSpec { layer_count: 2, kv_head_count, context_limit: 3072, ..SyntheticSpec::build_small("llama") };
        assert_random_schedule_is_exact(&spec, &[3000, 2500], 11);
    }
}

#[test]
fn sparse_attention_is_exact_when_threads_split_contexts_and_selections() {
    let spec = SyntheticSpec { head_count: 24, ..SyntheticSpec::build_small("glm-dsa") };
    let shape = LatentShape { selected_position_count: 600, index_head_count: 14, ..spec.get_latent_shape() };
    assert_random_schedule_is_exact(&SyntheticSpec { latent_shape: Some(shape), ..spec }, &[1400, 700], 12);
}

#[test]
fn sparse_attention_continues_exactly_from_pages_that_other_stages_exported() {
    let fixture = Fixture::new(&SyntheticSpec::build_small("glm-dsa"));
    let (tokens, mut pool) = (draw_tokens(&mut ChaCha8Rng::seed_from_u64(4), 130), create_pool());
    let (mut pages, mut activations) = ([Vec::new(), Vec::new()], Vec::new());
    for layers in [0..1, 1..3, 3..4] {
        let mut stage = fixture.create_stage(layers.clone(), 2);
        if layers.start == 0 {
            activations = embed_tokens(&stage, &tokens[..100]);
        }
        let segment = Segment {
            activations: &mut activations,
            start_position: 0,
            page_table: &[0, 1],
            state: Default::default(),
        };
        stage.run_layers(&mut pool, layers.clone(), &mut [segment]).unwrap();
        for (page, bytes) in (0..).zip(&mut pages) {
            let mut stage_bytes =
                vec![1; layers.len() * fixture.model.get_header().config.kv_head_count * stage.get_section_bytes()];
            stage.access_page(page, PageAccess::Export(&mut stage_bytes)).unwrap();
            bytes.extend(stage_bytes);
        }
    }
    let mut stage = fixture.create_stage(0..4, 4);
    let (layout, mut partial_page) = (stage.build_row_layout(), vec![0; pages[1].len()]);
    layout.unpack_rows(&layout.pack_rows(&pages[1], 0..36), 0..36, &mut partial_page);
    assert!(partial_page == pages[1], "an export has bytes that belong to no stored position");
    stage.access_page(3, PageAccess::Import(&pages[0])).unwrap();
    stage.access_page(0, PageAccess::Import(&partial_page)).unwrap();
    stage.copy_page(0, 2).unwrap();
    let activations = &mut embed_tokens(&stage, &tokens[100..]);
    stage
        .run_layers(
            &mut pool,
            0..4,
            &mut [Segment { activations, start_position: 100, page_table: &[3, 2, 1], state: Default::default() }],
        )
        .unwrap();
    assert!(compute_logits(&mut stage, &mut pool, activations) == fixture.compute_reference_logits(&tokens)[100..]);
}

#[test]
fn a_row_without_its_selection_is_an_error() {
    let mut stage = Fixture::new(&SyntheticSpec::build_small("glm-dsa")).create_stage(1..2, 1);
    let segment = Segment {
        activations: &mut embed_tokens(&stage, &[1]),
        start_position: 50,
        page_table: &[0],
        state: Default::default(),
    };
    let message = stage.run_layers(&mut create_pool(), 1..2, &mut [segment]).unwrap_err().to_string();
    assert!(message.contains("the selection of position 50"), "{message}");
}

#[test]
fn the_profile_of_glm_counts_its_index_keys_and_selections() {
    let profile = build_profile(Preset::Glm.get_spec().open_model().unwrap().get_header()).unwrap();
    let kv_bytes: u64 = profile.layers.iter().map(|layer| layer.kv_bytes_per_token).sum();
    assert_eq!((kv_bytes, profile.activation_bytes_per_token), (78 * 1156 + 21 * 260, 4 * (6144 + 2048)));
    for (layer, index_count) in [(5, 0.0), (6, 30_000.0)] {
        let shard = &profile.layers[layer];
        assert_eq!(shard.count_attention_bytes(30_000.0), 2048.0 * 1156.0 + index_count * 260.0);
        assert_eq!(shard.count_attention_operations(30_000.0), 2.0 * (2048.0 * 64.0 * 1088.0 + index_count * 4096.0));
    }
}

#[test]
fn a_background_layer_is_exact_with_other_batches_beside_it() {
    for (seed, architecture) in (0..).zip(["qwen3moe", "deepseek2", "glm-dsa"]) {
        let fixture = Fixture::new(&SyntheticSpec { hidden_size: 256, ..SyntheticSpec::build_small(architecture) });
        let (layers, random) = (0..fixture.get_layer_count(), &mut ChaCha8Rng::seed_from_u64(seed));
        let mut stage = fixture.create_stage(layers.clone(), 6);
        let mut pool = ComputePool::new(3, Isa::detect_best()).unwrap();
        let other_tokens = draw_tokens(random, INTERLEAVED_ROWS);
        let other_expected = fixture.compute_reference_logits(&other_tokens);
        for lengths in [[1, 1], [65, 20], [stage.get_max_batch_rows() - INTERLEAVED_ROWS - 7, 7]] {
            let sequences = lengths.map(|length| draw_tokens(random, length));
            let mut segments: Vec<_> = (sequences.iter().zip([vec![0, 1, 2, 3], vec![4]]))
                .map(|(tokens, page_table)| OwnedSegment {
                    sums: Default::default(),
                    activations: embed_tokens(&stage, tokens),
                    start_position: 0,
                    page_table,
                    state: Default::default(),
                })
                .collect();
            for layer in layers.clone() {
                stage.start_background_layer(&mut pool, layer, segments).unwrap();
                assert_eq!(stage.get_max_background_rows(&pool), 0);
                segments = loop {
                    let activations = &mut embed_tokens(&stage, &other_tokens);
                    let segment =
                        Segment { activations, start_position: 0, page_table: &[5], state: Default::default() };
                    pool.reserve_threads(random.random_range(1..=3));
                    stage.run_layers(&mut pool, layers.clone(), &mut [segment]).unwrap();
                    assert!(compute_logits(&mut stage, &mut pool, activations) == other_expected);
                    pool.run_background_tasks(std::time::Duration::from_micros(20));
                    if let Some(segments) = stage.poll_background_layer() {
                        break segments.unwrap();
                    }
                };
            }
            for (tokens, OwnedSegment { activations, .. }) in sequences.iter().zip(&segments) {
                assert!(compute_logits(&mut stage, &mut pool, activations) == fixture.compute_reference_logits(tokens));
            }
        }
    }
}

#[test]
fn skipping_or_swapping_any_layer_changes_the_logits() {
    let fixture = Fixture::new(&Preset::Micro.get_spec());
    let layer_count = fixture.get_layer_count();
    let (mut stage, mut pool) = (fixture.create_stage(0..layer_count, 1), create_pool());
    let mut run_in_order = |order: &[u32]| {
        let mut activations = embed_tokens(&stage, &[72, 105, 33]);
        for &layer in order {
            let segment = Segment {
                activations: &mut activations,
                start_position: 0,
                page_table: &[0],
                state: Default::default(),
            };
            stage.run_layers(&mut pool, layer..layer + 1, &mut [segment]).unwrap();
        }
        compute_logits(&mut stage, &mut pool, &activations).pop()
    };
    let order: Vec<u32> = (0..layer_count).collect();
    let expected = run_in_order(&order);
    for index in 0..order.len() {
        let (mut skipped, mut swapped) = (order.clone(), order.clone());
        skipped.remove(index);
        swapped.swap(index, (index + 1) % order.len());
        assert_ne!(run_in_order(&skipped), expected, "skipping layer {index}");
        assert_ne!(run_in_order(&swapped), expected, "swapping layer {index}");
    }
    assert_eq!(run_in_order(&order), expected);
}

#[test]
fn a_sequence_continues_exactly_from_a_copied_page() {
    let fixture = Fixture::new(&SyntheticSpec::build_small("llama"));
    let random = &mut ChaCha8Rng::seed_from_u64(3);
    let original = draw_tokens(random, 90);
    let branch = [&original[..70], &draw_tokens(random, 5)].concat();
    let layers = 0..fixture.get_layer_count();
    let (mut stage, mut pool) = (fixture.create_stage(layers.clone(), 3), create_pool());
    let segment = Segment {
        activations: &mut embed_tokens(&stage, &original),
        start_position: 0,
        page_table: &[0, 1],
        state: Default::default(),
    };
    stage.run_layers(&mut pool, layers.clone(), &mut [segment]).unwrap();
    stage.copy_page(1, 2).unwrap();
    let activations = &mut embed_tokens(&stage, &branch[70..]);
    stage
        .run_layers(
            &mut pool,
            layers,
            &mut [Segment { activations, start_position: 70, page_table: &[0, 2], state: Default::default() }],
        )
        .unwrap();
    assert_eq!(compute_logits(&mut stage, &mut pool, activations), fixture.compute_reference_logits(&branch)[70..]);
}

#[test]
fn the_reference_ends_at_the_length_or_a_stop_token() {
    let model = SyntheticSpec::build_small("llama").open_model().unwrap();
    let mut reference = Reference::load_model(&model, 64, 2, Isa::detect_best()).unwrap();
    let mut generate = |max_tokens, stop_tokens| {
        let request = GenerationRequest { stop_tokens, ..GenerationRequest::new(vec![1, 2, 3], max_tokens) };
        let mut events = Vec::new();
        reference.generate_tokens(&request, |event| {
            events.push(event);
            true
        });
        events
    };
    let events = generate(61, vec![]);
    assert_eq!((events.len(), &events[62]), (63, &GenerationEvent::Finished(FinishReason::Length)));
    let GenerationEvent::Token(first_token) = &events[1] else { panic!("expected a token, got {:?}", events[1]) };
    let stopped = [&events[..2], &[GenerationEvent::Finished(FinishReason::StopToken)]].concat();
    assert_eq!(generate(61, vec![first_token.id]), stopped);
    assert!(matches!(generate(62, vec![])[..], [GenerationEvent::Failed(_)]));
}

#[test]
fn only_a_model_that_overflows_gives_a_token_with_invalid_logits() {
    let cases = groups::ARCHITECTURES.into_iter().flat_map(|name| [(name, 1e3, false), (name, 1e16, true)]);
    for (architecture, residual_scale, is_invalid) in cases {
        let model = SyntheticSpec::build_small(architecture).open_model().unwrap();
        let mut metadata = model.get_metadata().clone();
        metadata.header.config.residual_scale = residual_scale;
        let read_shard = |&key| {
            let mut bytes = Vec::new();
            model.open_shard(key).read_to_end(&mut bytes).unwrap();
            (key, layerpool_model::bytes::Extent::from_bytes(bytes))
        };
        let model = ModelFile::new(metadata, model.get_header().shards.keys().map(read_shard).collect());
        let (mut reference, mut flags) =
            (Reference::load_model(&model, 320, 2, Isa::detect_best()).unwrap(), Vec::new());
        reference.generate_tokens(&GenerationRequest::new(vec![1; 300], 2), |event| {
            if let GenerationEvent::Token(token) = event {
                flags.push(token.has_invalid_logits);
            }
            true
        });
        assert_eq!(flags, [is_invalid; 2], "{architecture}");
    }
}

#[test]
fn invalid_arguments_are_errors() {
    let fixture = Fixture::new(&SyntheticSpec::build_small("llama"));
    let (mut stage, mut pool) = (fixture.create_stage(1..3, 8), create_pool());
    let (width, max_rows) = (stage.get_row_width(), stage.get_max_batch_rows());
    for (layers, length, start_position, page_table, expected) in [
        (0..2, width, 0, &[0][..], "layers 0..2"),
        (1..2, width + 1, 0, &[0], "row_width"),
        (1..2, width * (max_rows + 1), 0, &[0; 8], "max_batch_rows"),
        (1..2, width, 64, &[0], "page_table"),
        (1..2, width, 64, &[8, 0], "page 8"),
    ] {
        let segment =
            Segment { activations: &mut vec![0.0; length], start_position, page_table, state: Default::default() };
        let message = stage.run_layers(&mut pool, layers, &mut [segment]).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    assert!(stage.embed_tokens(&[u32::MAX], &mut vec![0.0; width]).is_err());
    assert!(stage.copy_page(0, 8).is_err());

    let (header, key) = (fixture.model.get_header(), ShardKey::Layer(0));
    assert!(matches!(
        StageModel::new(header, 0..1, Share::WHOLE, vec![], 1),
        Err(EngineError::MissingShard(ShardKey::Layer(0)))
    ));
    let byte_count = header.count_shard_bytes(key);
    for length in [byte_count - 1, byte_count + 1] {
        let mut reader = fixture.model.open_shard(key).chain(&[0][..]).take(length);
        assert!(matches!(
            load_shard(header, key, Share::WHOLE, Isa::Scalar, &mut reader),
            Err(EngineError::ShardRead { .. })
        ));
    }
}

/// A large epsilon shrinks the layer's input, and the latent norms must restore its size.
#[test]
fn latent_norms_ignore_the_configured_epsilon() {
    let fixture = Fixture::new(&SyntheticSpec::build_small("deepseek2"));
    let [usual_change, change] = [1e-6, 100.0].map(|norm_epsilon| {
        let mut header = fixture.model.get_header().clone();
        (header.config.norm_epsilon, header.config.latent_norm_epsilon) = (norm_epsilon, Some(1e-6));
        let mut stage = StageModel::new(&header, 0..1, Share::WHOLE, fixture.shards.clone(), 1).unwrap();
        let input = embed_tokens(&stage, &[7]);
        let mut output = input.clone();
        let segment =
            Segment { activations: &mut output, start_position: 0, page_table: &[0], state: Default::default() };
        stage.run_layers(&mut create_pool(), 0..1, &mut [segment]).unwrap();
        input.iter().zip(output).map(|(input, output)| (output - input).abs()).sum::<f32>()
    });
    assert!(change > 0.3 * usual_change, "{change} against {usual_change}");
}
