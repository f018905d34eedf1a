use super::*;
use layerpool_engine::{Isa, RecordedAnswer, Reference, build_profile};
use layerpool_kernels::TensorType;
use layerpool_model::testing::compute_manifest;
use layerpool_model::{BenchmarkModel, ModelFile, SyntheticSpec, Widening, gguf, write_generated_file};
use layerpool_types::{GenerationEvent, GenerationRequest, SampledToken};
use std::collections::BTreeSet;

fn open_widened(spec: &SyntheticSpec, widening: Widening) -> layerpool_model::Result<ModelFile> {
    let (properties, tensors) = widening.widen_model("the input", spec.build_file()?)?;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("wide.gguf");
    write_generated_file(&gguf::build_file(&properties, &tensors), &path, &|_| {})?;
    ModelFile::open_path(&path)
}

/// The prompt spans several prompt chunks and attention chunks.
fn create_request() -> GenerationRequest {
    let mut request = GenerationRequest::new((0..700).map(|index| 32 + index * index % 89).collect(), 60);
    request.sampling.top_logprob_count = Some(5);
    request
}

fn generate_tokens(model: &ModelFile, request: &GenerationRequest) -> Vec<SampledToken> {
    let mut tokens = Vec::new();
    Reference::load_model(model, 1024, 1, Isa::detect_best()).unwrap().generate_tokens(request, |event| {
        if let GenerationEvent::Token(token) = event {
            tokens.push(token);
        }
        true
    });
    assert_eq!(tokens.len(), request.max_tokens as usize);
    tokens
}

#[test]
fn widened_and_deepened_model_has_equal_log_probabilities_at_a_multiple_of_the_cost() {
    for spec in ["granitemoe", "llama"].map(SyntheticSpec::build_small) {
        // Matrices of fewer than 512 columns have narrower terms than their widened copies.
        let spec = SyntheticSpec { head_count: 8, feed_forward_size: 512, ..spec };
        let (original, widened) =
            (spec.open_model().unwrap(), open_widened(&spec, Widening::from_factor(5, 16)).unwrap());
        assert_eq!(
            generate_tokens(&widened, &create_request()),
            generate_tokens(&original, &create_request()),
            "{}",
            spec.name
        );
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
fn no_two_shards_of_a_widened_model_are_equal() {
    let widened = open_widened(&SyntheticSpec::build_small("granitemoe"), Widening::from_factor(5, 16)).unwrap();
    let shards = compute_manifest(&widened).shards;
    assert_eq!(BTreeSet::from_iter(shards.iter().map(|shard| &shard.chunk_hashes)).len(), shards.len());
}

/// Its attention and its experts have the terms of Granite 3.1 1B.
#[test]
fn model_with_cancelling_terms_equals_its_reference_and_is_close_to_the_original() {
    let spec = SyntheticSpec {
        layer_count: 2,
        hidden_size: 32,
        head_count: 16,
        kv_head_count: 8,
        feed_forward_size: 512,
        expert_count: 4,
        ..SyntheticSpec::build_small("granitemoe")
    };
    let (directory, request) =
        (tempfile::tempdir().unwrap(), GenerationRequest { prompt: vec![65; 5], max_tokens: 8, ..create_request() });
    let path = directory.path().join("original.gguf");
    spec.write_file(&path, &|_| {}).unwrap();
    let [widened, reference] = [BenchmarkModel::Widened, BenchmarkModel::WidenedReference]
        .map(|model| generate_tokens(&model.open_model(&path).unwrap().0, &request));
    assert_eq!(widened, reference);
    for (token, original) in widened.iter().zip(generate_tokens(&spec.open_model().unwrap(), &request)) {
        assert!((token.logprob.unwrap() - original.logprob.unwrap()).abs() < 0.05, "{token:?}; expected {original:?}");
    }
}

#[test]
fn model_whose_function_would_change_is_refused() {
    let llama = SyntheticSpec::build_small("llama");
    for (spec, layer_count, expected) in [
        (SyntheticSpec::build_small("deepseek2"), 8, "cannot be widened"),
        (SyntheticSpec { tensor_type: TensorType::F16, ..llama.clone() }, 8, "expected Q8_0, Q4_0 or F32"),
        (llama, 6, "6 layers are not a multiple"),
    ] {
        let result = open_widened(&spec, Widening::from_factor(5, layer_count));
        let message = result.err().unwrap().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn acceptance_is_one_for_the_same_function_and_low_for_other_weights() {
    let spec = SyntheticSpec::build_small("granitemoe");
    let other = SyntheticSpec { seed: 1, ..spec.clone() }.open_model().unwrap();
    // The drafter that wrote the recorded text gains nothing from that.
    let tokens = generate_tokens(&other, &create_request()).iter().map(|token| token.id).collect();
    let (drafters, answers) =
        ([spec.open_model().unwrap(), other], [RecordedAnswer { request: create_request(), tokens }]);
    let outcomes = measure_outcomes(&spec.open_model().unwrap(), &drafters, &answers).unwrap();
    let acceptances = Vec::from_iter(outcomes.iter().map(|outcomes| compute_acceptance(outcomes)));
    assert!(acceptances[0] == 1.0 && acceptances[1] < 0.4, "{acceptances:?}");
}
