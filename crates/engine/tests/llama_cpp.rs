//! Compares the engine with llama.cpp, on the tokens and log-probabilities that `llama-perplexity` saves.
//!
//! `LLAMA_CPP_DIRECTORY` holds that program. For real models, `LAYERPOOL_TEST_MODELS` lists GGUF files (separated as
//! in `PATH`) and `LAYERPOOL_TEST_TEXT` names a text file. Without these variables the tests are skipped.
#![expect(clippy::disallowed_methods, reason = "no result of the engine depends on this file's arithmetic")]

use layerpool_engine::{Isa, Reference};
use layerpool_kernels::TensorType;
use layerpool_model::{LatentShape, ModelFile, Preset, SyntheticSpec};
use layerpool_tokenizer::Tokenizer;
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;

const CONTEXT_TOKENS: usize = 512;
const THREAD_COUNT: usize = 4;

/// The peer's default cache is F16, whose rounding selects other experts more often than the engine's.
const FLOAT_CACHE_OPTIONS: [&str; 6] = ["-ctk", "f32", "-ctv", "f32", "-fa", "off"];

/// The peer's file raises logits to at most this far below the largest, so both perplexities use that floor.
const LOGIT_RANGE: f32 = 16.0;

#[derive(Debug)]
struct Comparison {
    perplexity: f64,
    peer_perplexity: f64,
    /// Of the Kullback-Leibler divergence of the engine's distribution from the peer's, over positions.
    mean_divergence: f64,
    /// Unlike the mean, this ignores the few positions at which rounding selects another expert.
    median_divergence: f64,
    /// The standard error of the logarithm of `perplexity / peer_perplexity`, from its spread over positions.
    standard_error: f64,
}

fn get_variable_or_skip(name: &str) -> Option<PathBuf> {
    let value = std::env::var_os(name);
    if value.is_none() {
        // A direct write is not captured by the test harness.
        std::io::stderr().write_all(format!("skipped: {name} is not set\n").as_bytes()).unwrap();
    }
    value.map(PathBuf::from)
}

fn run_command(command: &mut Command) {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?} failed:\n{}", String::from_utf8_lossy(&output.stderr));
}

fn write_random_text(path: &Path) {
    let text = Alphanumeric.sample_string(&mut rand_chacha::ChaCha8Rng::seed_from_u64(1), 9 * CONTEXT_TOKENS);
    std::fs::write(path, text).unwrap();
}

/// Returns the peer's log-probability file.
fn run_peer(
    peer_directory: &Path,
    model_path: &Path,
    text_path: &Path,
    chunk_count: usize,
    options: &[&str],
) -> Vec<u8> {
    let logprob_file = tempfile::NamedTempFile::new().unwrap();
    let mut command = Command::new(peer_directory.join("llama-perplexity"));
    for (option, value) in
        [("-c", CONTEXT_TOKENS), ("-b", CONTEXT_TOKENS), ("-t", THREAD_COUNT), ("--chunks", chunk_count)]
    {
        command.args([option, &value.to_string()]);
    }
    command.arg("-m").arg(model_path).arg("-f").arg(text_path).arg("--kl-divergence-base").arg(logprob_file.path());
    run_command(command.args(options));
    std::fs::read(logprob_file.path()).unwrap()
}

fn compare_with_peer(peer_directory: &Path, model_path: &Path, text_path: &Path, chunk_count: usize) -> Comparison {
    compare_with_file(&run_peer(peer_directory, model_path, text_path, chunk_count, &[]), model_path, chunk_count)
}

/// The file holds 8 magic bytes, the context, vocabulary and chunk sizes, and all tokens. For the second half of each
/// chunk it then has one row per token: a scale and a minimum as `f32`, and 16-bit codes padded to an even count.
fn compare_with_file(file: &[u8], model_path: &Path, chunk_count: usize) -> Comparison {
    let model = ModelFile::open_path(model_path).unwrap();
    let vocabulary_size = model.get_header().config.vocabulary_size;
    let (words, rows) = file[8..].split_at(4 * (3 + chunk_count * CONTEXT_TOKENS));
    let mut words: Vec<u32> = bytemuck::pod_collect_to_vec(words);
    assert_eq!(words[..3], [CONTEXT_TOKENS as u32, vocabulary_size as u32, chunk_count as u32]);
    let mut rows = rows.chunks_exact(8 + 2 * vocabulary_size.next_multiple_of(2));
    let row_count = rows.len() as f64;

    let start_tokens = Tokenizer::new(&model.get_metadata().vocabulary).unwrap().encode_prompt("");
    let mut reference = Reference::load_model(&model, CONTEXT_TOKENS as u32, THREAD_COUNT, Isa::detect_best()).unwrap();
    let (mut loss, mut peer_loss, mut difference_squares, mut divergences) = (0.0, 0.0, 0.0, Vec::new());
    for tokens in words[3..].chunks_exact_mut(CONTEXT_TOKENS) {
        tokens[..start_tokens.len()].copy_from_slice(&start_tokens);
        let compare_row = |position: usize, logits: &[f32]| {
            if position < CONTEXT_TOKENS / 2 {
                return;
            }
            let log_sum = logits.iter().map(|&logit| f64::from(logit).exp()).sum::<f64>().ln();
            let floor = logits.iter().copied().fold(f32::MIN, f32::max) - LOGIT_RANGE;
            let (range, codes) = rows.next().unwrap().split_at(8);
            let [scale, minimum]: [f32; 2] = bytemuck::pod_read_unaligned(range);
            let get_logprobs = |token: usize| {
                let code = u16::from_le_bytes(codes.as_chunks().0[token]);
                (f64::from(logits[token].max(floor)) - log_sum, f64::from(minimum + scale * f32::from(code)))
            };
            let (actual, expected) = get_logprobs(tokens[position + 1] as usize);
            (loss, peer_loss) = (loss - actual, peer_loss - expected);
            difference_squares += (actual - expected).powi(2);
            // This form of the divergence has no negative terms, so the file's rounding cannot cancel an error.
            let get_term = |(actual, expected): (f64, f64)| actual.exp() - expected.exp() * (1.0 + actual - expected);
            divergences.push((0..vocabulary_size).map(get_logprobs).map(get_term).sum::<f64>());
        };
        reference.evaluate_tokens(&tokens[..CONTEXT_TOKENS - 1], compare_row).unwrap();
    }
    assert_eq!(rows.len(), 0);
    divergences.sort_by(f64::total_cmp);
    Comparison {
        perplexity: (loss / row_count).exp(),
        peer_perplexity: (peer_loss / row_count).exp(),
        mean_divergence: divergences.iter().sum::<f64>() / row_count,
        median_divergence: divergences[divergences.len() / 2],
        standard_error: (difference_squares - (loss - peer_loss).powi(2) / row_count).sqrt() / row_count,
    }
}

fn activate_all_experts(spec: &SyntheticSpec) -> SyntheticSpec {
    let latent_shape = LatentShape { expert_group_count: 1, ..spec.get_latent_shape() };
    SyntheticSpec { active_expert_count: spec.expert_count, latent_shape: Some(latent_shape), ..spec.clone() }
}

#[test]
fn synthetic_models_agree_with_llama_cpp() {
    let Some(peer_directory) = get_variable_or_skip("LLAMA_CPP_DIRECTORY") else { return };
    let directory = tempfile::tempdir().unwrap();
    let (model_path, text_path) = (directory.path().join("model.gguf"), directory.path().join("text.txt"));
    write_random_text(&text_path);
    let architectures = [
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
    ];
    let mut failures = Vec::new();
    for mut spec in architectures.map(SyntheticSpec::build_small).into_iter().chain([Preset::Micro.get_spec()]) {
        if spec.architecture == "qwen2" {
            // llama.cpp loads no other head size for this architecture.
            spec.head_size = spec.hidden_size / spec.head_count;
        }
        if spec.architecture == "glm-dsa" {
            // This build of llama.cpp requires an indexer in every layer, attends to all positions, and ignores
            // `yarn_log_multiplier`. No published model of this architecture has YaRN.
            spec.has_rope_scaling = false;
            spec.latent_shape =
                Some(LatentShape { selected_position_count: 2048, indexer_interval: 1, ..spec.get_latent_shape() });
        }
        if spec.architecture == "gpt-oss" {
            // llama.cpp rounds the ends of YaRN's ramp, which this model's own code does not.
            spec.has_rope_scaling = false;
        }
        // F32 checks the architecture, and Q8_0 the rounding of activations to 8 bits. That rounding also selects other
        // experts, so a mixture of experts has the limits of a dense model only while it uses all of them.
        let mut cases = vec![(TensorType::F32, spec.clone(), 3e-6, 1e-3)];
        cases.push((TensorType::Q8_0, activate_all_experts(&spec), 5e-3, 2e-2));
        if spec.architecture.ends_with("moe")
            || ["deepseek2", "glm-dsa", "gpt-oss", "minimax-m2"].contains(&spec.architecture.as_str())
        {
            cases.push((TensorType::Q8_0, spec, 2e-2, 5e-2));
        }
        for (tensor_type, spec, median_limit, mean_limit) in cases {
            let active_expert_count = spec.active_expert_count;
            SyntheticSpec { tensor_type, ..spec.clone() }.write_file(&model_path, &|_| {}).unwrap();
            let file = run_peer(&peer_directory, &model_path, &text_path, 8, &FLOAT_CACHE_OPTIONS);
            let comparison = compare_with_file(&file, &model_path, 8);
            println!("{} {tensor_type}, {active_expert_count} active experts: {comparison:?}", spec.name);
            if !(comparison.median_divergence < median_limit && comparison.mean_divergence < mean_limit) {
                failures.push((spec.name.clone(), tensor_type, active_expert_count, comparison));
            }
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn types_that_llama_cpp_quantizes_agree_with_it() {
    use TensorType::*;
    let Some(peer_directory) = get_variable_or_skip("LLAMA_CPP_DIRECTORY") else { return };
    let directory = tempfile::tempdir().unwrap();
    let [source_path, importance_path, model_path, text_path] =
        ["source.gguf", "importance.gguf", "model.gguf", "text.txt"].map(|name| directory.path().join(name));
    write_random_text(&text_path);
    let spec = SyntheticSpec { hidden_size: 256, feed_forward_size: 256, ..SyntheticSpec::build_small("llama") };
    SyntheticSpec { tensor_type: F32, layer_count: 1, ..spec }.write_file(&source_path, &|_| {}).unwrap();
    let mut command = Command::new(peer_directory.join("llama-imatrix"));
    command.args(["-t", "1", "--chunks", "1", "-m"]).arg(&source_path);
    run_command(command.arg("-f").arg(&text_path).arg("-o").arg(&importance_path));
    for tensor_type in [MXFP4, IQ1_S, IQ1_M, IQ2_XXS, IQ2_XS, IQ2_S, IQ3_XXS, IQ3_S] {
        let mut command = Command::new(peer_directory.join("llama-quantize"));
        command.args(["--tensor-type", &format!("blk={tensor_type}"), "--imatrix"]);
        run_command(command.args([&importance_path, &source_path, &model_path]).args(["Q8_0", "1"]));
        let header = ModelFile::open_path(&model_path).unwrap().get_header().clone();
        assert_eq!(header.shards.values().flatten().filter(|tensor| tensor.tensor_type == tensor_type).count(), 7);
        let comparison = compare_with_peer(&peer_directory, &model_path, &text_path, 1);
        println!("{tensor_type}: {comparison:?}");
        assert!(comparison.mean_divergence < 2e-3, "{tensor_type}: {comparison:?}");
    }
}

#[test]
fn real_models_are_within_one_percent_of_the_perplexity_of_llama_cpp() {
    let variables = ["LLAMA_CPP_DIRECTORY", "LAYERPOOL_TEST_MODELS", "LAYERPOOL_TEST_TEXT"].map(get_variable_or_skip);
    let [Some(peer_directory), Some(model_paths), Some(text_path)] = variables else { return };
    let compare_model = |model_path: PathBuf| {
        let comparison = compare_with_peer(&peer_directory, &model_path, &text_path, 48);
        println!("{}: {comparison:?}", model_path.display());
        (comparison.perplexity / comparison.peer_perplexity, comparison.standard_error)
    };
    let ratios: Vec<(f64, f64)> = std::env::split_paths(&model_paths).map(compare_model).collect();
    assert!(ratios.iter().all(|(ratio, _)| (0.99..1.01).contains(ratio)), "ratios and standard errors: {ratios:?}");
}
