use super::*;
use layerpool_engine::{Isa, RecordedAnswer, Reference, build_profile};
use layerpool_model::testing::compute_manifest;
use layerpool_model::{ModelFile, SyntheticSpec, write_generated_file};
use layerpool_types::{GenerationEvent, GenerationRequest, SampledToken};
use std::collections::BTreeSet;

const OPTIONS: WideningOptions = WideningOptions { factor: 5, layer_count: 16, is_compact: false };

/// Returns the model and the size of its file.
fn open_widened(spec: &SyntheticSpec, options: &WideningOptions) -> (ModelFile, u64) {
    let (content, directory) =
        (widen_model(spec.build_file().unwrap(), options).unwrap(), tempfile::tempdir().unwrap());
    let path = directory.path().join("wide.gguf");
    write_generated_file(&content, &path, &|_| {}).unwrap();
    (ModelFile::open_path(&path).unwrap(), content.get_length())
}

/// The prompt spans several prompt chunks and attention chunks.
fn create_request() -> GenerationRequest {
    let mut request = GenerationRequest::new((0..700).map(|index| 32 + index * index % 89).collect(), 60);
    request.sampling.top_logprob_count = Some(5);
    request
}

fn generate_tokens(model: &ModelFile) -> Vec<SampledToken> {
    let mut tokens = Vec::new();
    Reference::load_model(model, 1024, 1, Isa::detect_best()).unwrap().generate_tokens(&create_request(), |event| {
        if let GenerationEvent::Token(token) = event {
            tokens.push(token);
        }
        true
    });
    assert_eq!(tokens.len(), 60);
    tokens
}

#[test]
fn widened_and_deepened_model_has_equal_log_probabilities_at_a_multiple_of_the_cost() {
    for spec in ["granitemoe", "llama"].map(SyntheticSpec::build_small) {
        // Matrices of fewer than 512 columns have narrower terms than their widened copies.
        let spec = SyntheticSpec { head_count: 8, feed_forward_size: 512, ..spec };
        let (original, widened) = (spec.open_model().unwrap(), open_widened(&spec, &OPTIONS).0);
        assert_eq!(generate_tokens(&widened), generate_tokens(&original), "{}", spec.name);
        let [layers, wide_layers] = [original, widened].map(|model| build_profile(model.get_header()).unwrap().layers);
        assert_eq!(wide_layers.len(), 16);
        for layer in wide_layers {
            assert_eq!(layer.expert_bytes, 5 * layers[0].expert_bytes);
            assert_eq!(layer.attention_operations, 5 * layers[0].attention_operations);
            assert_eq!(layer.kv_bytes_per_token, layers[0].kv_bytes_per_token);
        }
    }
}

#[test]
fn compact_file_has_the_same_shards_and_no_two_are_equal() {
    let spec = SyntheticSpec::build_small("granitemoe");
    let (plain, plain_bytes) = open_widened(&spec, &OPTIONS);
    let (compact, compact_bytes) = open_widened(&spec, &WideningOptions { is_compact: true, ..OPTIONS });
    assert!(5 * compact_bytes < 2 * plain_bytes, "{compact_bytes} of {plain_bytes} bytes");
    let manifest = compute_manifest(&plain);
    assert_eq!(compute_manifest(&compact), manifest);
    assert_eq!(
        BTreeSet::from_iter(manifest.shards.iter().map(|shard| &shard.chunk_hashes)).len(),
        manifest.shards.len()
    );
}

#[test]
fn model_whose_function_would_change_is_refused() {
    let llama = SyntheticSpec::build_small("llama");
    for (spec, layer_count, expected) in [
        (SyntheticSpec::build_small("deepseek2"), 8, "cannot be widened"),
        (SyntheticSpec { tensor_type: TensorType::F16, ..llama.clone() }, 8, "expected blocks of"),
        (llama, 6, "--layers 6 is not a multiple"),
    ] {
        let result = widen_model(spec.build_file().unwrap(), &WideningOptions { layer_count, ..OPTIONS });
        let message = result.err().unwrap().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn acceptance_is_one_for_the_same_function_and_low_for_other_weights() {
    let spec = SyntheticSpec::build_small("granitemoe");
    let other = SyntheticSpec { seed: 1, ..spec.clone() }.open_model().unwrap();
    // The drafter that wrote the recorded text gains nothing from that.
    let tokens = generate_tokens(&other).iter().map(|token| token.id).collect();
    let (drafters, answers) =
        ([spec.open_model().unwrap(), other], [RecordedAnswer { request: create_request(), tokens }]);
    let outcomes = measure_outcomes(&spec.open_model().unwrap(), &drafters, &answers).unwrap();
    let acceptances = Vec::from_iter(outcomes.iter().map(|outcomes| compute_acceptance(outcomes)));
    assert!(acceptances[0] == 1.0 && acceptances[1] < 0.4, "{acceptances:?}");
}
