//! The behaviour that tests and benchmarks rely on in synthetic models.

use layerpool_engine::{ComputePool, Isa, Reference, Segment, StageModel, load_shard};
use layerpool_model::{ModelFile, Preset, SyntheticSpec};
use layerpool_types::{GenerationEvent, GenerationRequest, SamplingParameters, ShardKey, Share};
use std::collections::BTreeSet;
use std::io::Read;
use std::sync::Arc;

const SESSION_COUNT: usize = 6;
const THREAD_COUNT: usize = 2;

fn generate_tokens(reference: &mut Reference, prompt: &str, max_tokens: usize, temperature: f32) -> Vec<u32> {
    let sampling = SamplingParameters { temperature, seed: prompt.bytes().map(u64::from).sum(), ..Default::default() };
    let prompt = prompt.bytes().map(u32::from).collect();
    let request = GenerationRequest { sampling, ..GenerationRequest::new(prompt, max_tokens as u32) };
    let mut tokens = Vec::new();
    reference.generate_tokens(&request, |event| {
        if let GenerationEvent::Token(token) = event {
            tokens.push(token.id);
        }
        true
    });
    assert_eq!(tokens.len(), max_tokens);
    tokens
}

#[test]
fn output_is_printable_varied_and_depends_on_distant_context() {
    let small_specs = [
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
        "deepseek4",
        "glm5-next",
        "qwen35moe",
    ]
    .map(SyntheticSpec::build_small);
    let q4_k_m_spec = SyntheticSpec {
        tensor_type: layerpool_kernels::TensorType::Q4_K,
        hidden_size: 256,
        feed_forward_size: 256,
        ..SyntheticSpec::build_small("qwen3moe")
    };
    for spec in small_specs.into_iter().chain([Preset::Micro.get_spec(), q4_k_m_spec]) {
        let mut reference =
            Reference::load_model(&spec.open_model().unwrap(), 1024, THREAD_COUNT, Isa::detect_best()).unwrap();
        let tokens = generate_tokens(&mut reference, "Hello", 300, 2.0);
        assert!(tokens.iter().all(|token| (0x20..0x7f).contains(token)), "{}: {tokens:?}", spec.name);
        assert!(BTreeSet::from_iter(&tokens).len() > 60, "{}: {tokens:?}", spec.name);
        let suffix: String = tokens.iter().map(|&token| token as u8 as char).collect();
        let [first, second] = ["One beginning", "Another start"]
            .map(|start| generate_tokens(&mut reference, &format!("{start}{suffix}"), 64, 0.0));
        assert_ne!(first, second, "{}", spec.name);
    }
}

/// Runs one layer on each session's activations. With `stops_before_experts`, the experts' outputs are zero.
fn run_layer(
    model: &ModelFile,
    pool: &mut ComputePool,
    layer: u32,
    stops_before_experts: bool,
    sessions: &mut [Vec<f32>],
) {
    let (header, key) = (model.get_header(), ShardKey::Layer(layer));
    let zero_bytes = if stops_before_experts { find_tensor(model, key, "ffn_down_exps.weight").1 } else { 0 };
    let mut reader = model
        .open_shard(key)
        .take(header.count_shard_bytes(key) - zero_bytes)
        .chain(std::io::repeat(0).take(zero_bytes));
    let shard = Arc::new(load_shard(header, key, Share::WHOLE, pool.get_isa(), &mut reader).unwrap());
    let mut stage = StageModel::new(header, layer..layer + 1, Share::WHOLE, vec![shard], 16).unwrap();
    let page_table = Vec::from_iter(0..16);
    for session in sessions {
        for (index, activations) in session.chunks_mut(16 * header.config.hidden_size).enumerate() {
            let segment = Segment {
                activations,
                start_position: 16 * index as u32,
                page_table: &page_table,
                state: Default::default(),
            };
            stage.run_layers(pool, layer..layer + 1, &mut [segment]).unwrap();
        }
    }
}

/// The offset and the size of a tensor.
fn find_tensor(model: &ModelFile, key: ShardKey, name: &str) -> (u64, u64) {
    let tensors = model.get_header().get_tensors(key);
    let index = tensors.iter().position(|tensor| tensor.name == name).unwrap();
    (tensors[..index].iter().map(|tensor| tensor.byte_count).sum(), tensors[index].byte_count)
}

fn read_floats(model: &ModelFile, key: ShardKey, name: &str) -> Vec<f32> {
    let (offset, byte_count) = find_tensor(model, key, name);
    let mut bytes = vec![0; byte_count as usize];
    layerpool_types::ShardSource::read_shard_at(model, key, offset, &mut bytes).unwrap();
    bytes.as_chunks().0.iter().map(|&bytes| f32::from_le_bytes(bytes)).collect()
}

/// Six sessions sample `token_count` tokens each, and each layer routes the tokens at equal positions.
fn check_scale_and_routing(spec: &SyntheticSpec, token_count: usize) {
    let model = spec.open_model().unwrap();
    let mut reference = Reference::load_model(&model, 1024, THREAD_COUNT, Isa::detect_best()).unwrap();
    let mut pool = ComputePool::new(THREAD_COUNT, Isa::detect_best()).unwrap();
    let embedding = load_shard(
        model.get_header(),
        ShardKey::Embedding,
        Share::WHOLE,
        pool.get_isa(),
        &mut model.open_shard(ShardKey::Embedding),
    );
    let embedder =
        StageModel::new(model.get_header(), 0..0, Share::WHOLE, vec![Arc::new(embedding.unwrap())], 1).unwrap();
    let mut sessions = vec![vec![0.0; token_count * spec.hidden_size]; SESSION_COUNT];
    for (index, session) in sessions.iter_mut().enumerate() {
        embedder
            .embed_tokens(&generate_tokens(&mut reference, &format!("Session {index}"), token_count, 0.8), session)
            .unwrap();
    }
    let constant_value = sessions[0][0];

    let mut distinct_counts = Vec::new();
    for layer in 0..spec.layer_count as u32 {
        let mut router_inputs = sessions.clone();
        run_layer(&model, &mut pool, layer, true, &mut router_inputs);
        run_layer(&model, &mut pool, layer, false, &mut sessions);
        let [norm, router] =
            ["ffn_norm.weight", "ffn_gate_inp.weight"].map(|name| read_floats(&model, ShardKey::Layer(layer), name));
        let select_experts = |input: &[f32]| {
            let compute_score = |weights: &[f32]| {
                weights.iter().zip(&norm).zip(input).map(|((weight, gain), value)| weight * gain * value).sum()
            };
            let mut scores: Vec<(usize, f32)> =
                router.chunks(spec.hidden_size).map(compute_score).enumerate().collect();
            scores.sort_by(|left, right| right.1.total_cmp(&left.1));
            scores.into_iter().take(spec.active_expert_count).map(|(expert, _)| expert)
        };
        let count_distinct = |position: usize| {
            let inputs =
                router_inputs.iter().map(|session| &session[position * spec.hidden_size..][..spec.hidden_size]);
            BTreeSet::from_iter(inputs.flat_map(select_experts)).len()
        };
        distinct_counts.push((0..token_count).map(count_distinct).sum::<usize>() as f32 / token_count as f32);
    }

    let values = sessions.concat();
    let final_scale = (values.iter().map(|value| value * value).sum::<f32>() / values.len() as f32).sqrt();
    let mean_count = distinct_counts.iter().sum::<f32>() / distinct_counts.len() as f32;
    let least_count = distinct_counts.into_iter().fold(f32::MAX, f32::min);
    println!("final RMS {final_scale:.2}; distinct experts: mean {mean_count:.1}, lowest layer {least_count:.1}");
    assert!((1.3..3.0).contains(&final_scale) && mean_count >= 18.0);
    assert!(values.iter().step_by(spec.hidden_size).all(|&value| value == constant_value));
}

#[test]
fn narrow_moe_keeps_its_scale_and_routes_uniformly() {
    check_scale_and_routing(
        &SyntheticSpec { hidden_size: 128, head_count: 2, feed_forward_size: 32, ..Preset::Moe.get_spec() },
        32,
    );
}

#[test]
fn q4_k_m_keeps_its_scale_and_routes_uniformly() {
    let spec = "moe,layers=8,quant=Q4_K_M".parse::<layerpool_model::PresetVariant>().unwrap().get_spec();
    check_scale_and_routing(&SyntheticSpec { hidden_size: 256, head_count: 4, ..spec }, 32);
}

#[test]
#[ignore = "needs 5 GB of memory and several minutes"]
fn moe_preset_keeps_its_scale_and_routes_uniformly() {
    check_scale_and_routing(&Preset::Moe.get_spec(), 256);
}

#[test]
fn file_that_exceeds_the_free_space_is_refused_before_it_is_written() {
    let directory = tempfile::tempdir().unwrap();
    let spec_of_280_terabytes = SyntheticSpec { feed_forward_size: 1 << 20, ..Preset::Studio.get_spec() };
    let error = spec_of_280_terabytes.write_file(&directory.path().join("model.gguf"), &|_| {}).unwrap_err();
    assert!(error.to_string().contains("TB, and"), "{error}");
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[test]
fn model_matches_only_its_own_manifest() {
    let spec = SyntheticSpec::build_small("qwen3moe");
    let manifest = spec.open_model().unwrap().compute_manifest(&|_| {}).unwrap();
    for (other, expected) in [
        (spec.clone(), true),
        (SyntheticSpec { seed: 1, ..spec.clone() }, false),
        (SyntheticSpec { name: spec.name.to_uppercase(), ..spec.clone() }, false),
        (SyntheticSpec { layer_count: 3, ..spec }, false),
    ] {
        assert_eq!(other.open_model().unwrap().matches_manifest(&manifest).unwrap(), expected, "{other:?}");
    }
}
