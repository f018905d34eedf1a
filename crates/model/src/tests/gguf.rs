use super::*;
use crate::bytes::Extent;
use crate::{ModelMetadata, Preset};
use layerpool_kernels::TensorType;
use layerpool_types::{ContentHash, ShardKey, ShardSource};
use proptest::prelude::*;
use std::io::{Seek, SeekFrom, Write};
use std::sync::LazyLock;

fn open_bytes(bytes: Vec<u8>) -> Result<ModelFile> {
    open_files(&[("m.gguf".to_owned(), bytes)].into())
}

pub fn open_edited(architecture: &str, edit: impl FnOnce(&mut Properties, &mut NamedTensors)) -> Result<ModelFile> {
    let (mut properties, mut tensors) = SyntheticSpec::build_small(architecture).build_content().unwrap();
    edit(&mut properties, &mut tensors);
    open_bytes(write_gguf(&properties, &tensors))
}

fn find_bytes(bytes: &[u8], pattern: &str) -> usize {
    bytes.windows(pattern.len()).position(|window| window == pattern.as_bytes()).unwrap()
}

#[test]
fn manifest_hashes_the_shards_and_is_equal_for_every_representation() {
    let spec = SyntheticSpec::build_small("qwen3moe");
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("modèles et données/m.gguf");
    spec.write_file(&path, &|_| {}).unwrap();
    let model = ModelFile::open_path(&path).unwrap();
    let manifest = compute_manifest(&model);
    assert_eq!(manifest, compute_manifest(&spec.open_model().unwrap()));
    assert_eq!(manifest, compute_manifest(&open_files(&write_splits(&spec, "m", 3)).unwrap()));
    assert_ne!(manifest, compute_manifest(&SyntheticSpec { seed: 1, ..spec }.open_model().unwrap()));
    for shard in &manifest.shards {
        let mut bytes = vec![0; shard.byte_count as usize];
        model.read_shard_at(shard.key, 0, &mut bytes).unwrap();
        assert!(model.read_shard_at(shard.key, 1, &mut bytes.clone()).is_err());
        assert_eq!(
            shard.chunk_hashes,
            Vec::from_iter(bytes.chunks(shard.chunk_bytes as usize).map(ContentHash::hash_bytes))
        );
        if shard.key == ShardKey::Metadata {
            assert_eq!(&ModelMetadata::decode_bytes(&bytes).unwrap(), model.get_metadata());
            assert!(shard.byte_count <= model.get_header().metadata_bytes);
        }
    }
}

#[test]
fn offsets_beyond_four_gibibytes_are_read() {
    let spec = SyntheticSpec { layer_count: 104, ..Preset::Moe.get_spec() };
    let content = spec.build_file().unwrap();
    assert!(content.get_length() > (4 << 30) + (100 << 20));
    // A sparse file with only its header and its last megabyte.
    let mut file = tempfile::NamedTempFile::new().unwrap();
    let mut tail = Vec::new();
    for offset in [0, content.get_length() - (1 << 20)] {
        tail = content.slice_range(offset, 1 << 20).unwrap().read_all("part", 1 << 20).unwrap();
        file.seek(SeekFrom::Start(offset)).unwrap();
        file.write_all(&tail).unwrap();
    }
    let (model, key) = (ModelFile::open_path(file.path()).unwrap(), ShardKey::Layer(103));
    let mut bytes = vec![0; tail.len()];
    model.read_shard_at(key, model.get_header().count_shard_bytes(key) - (1 << 20), &mut bytes).unwrap();
    assert!(bytes == tail && tail.iter().any(|&byte| byte != 0));
}

#[test]
fn tied_head_repeats_the_embedding() {
    let model = open_edited("llama", |_, tensors| tensors.retain(|(name, _)| name != "output.weight")).unwrap();
    let [embedding, head] = [ShardKey::Embedding, ShardKey::Head].map(|key| {
        let mut bytes = Vec::new();
        model.open_shard(key).read_to_end(&mut bytes).unwrap();
        bytes
    });
    assert!(!embedding.is_empty() && head.ends_with(&embedding));
}

#[test]
fn unsupported_features_are_refused_by_name() {
    for (key, value, expected_text) in [
        ("general.architecture", "mamba", "unsupported architecture \"mamba\""),
        ("tokenizer.ggml.pre", "tekken", "unsupported pre-tokenizer \"tekken\""),
        ("tokenizer.ggml.model", "bert", "unsupported tokenizer model \"bert\""),
        ("llama.rope.scaling.type", "longrope", "unsupported RoPE scaling \"longrope\""),
        ("llama.block_count", "four", "block_count is Text(\"four\")"),
    ] {
        assert_error(open_edited("llama", |properties, _| properties.set_value(key, value.to_owned())), expected_text);
    }
    assert_error(
        open_edited("llama", |properties, _| properties.set_value("llama.expert_count", 8)),
        "llama with experts",
    );
    let add_tensor = |_: &mut Properties, tensors: &mut NamedTensors| {
        tensors.push(("blk.0.ffn_up.bias".to_owned(), tensors[1].1.clone()))
    };
    assert_error(open_edited("llama", add_tensor), "unsupported tensor \"blk.0.ffn_up.bias\"");

    let mut bytes = SyntheticSpec::build_small("llama").build_file().unwrap().read_all("model", u64::MAX).unwrap();
    // The name is followed by the dimension count and two dimensions.
    let type_offset = find_bytes(&bytes, "token_embd.weight") + "token_embd.weight".len() + 4 + 16;
    bytes[type_offset] = 34;
    assert_error(open_bytes(bytes), "unsupported tensor type \"TQ1_0\"");
}

#[test]
fn damaged_files_are_named() {
    assert_error(
        open_edited("qwen2", |_, tensors| tensors.retain(|(name, _)| name != "blk.2.attn_k.bias")),
        "\"blk.2.attn_k.bias\" is missing",
    );
    assert_error(
        open_edited("qwen3", |properties, _| properties.set_value("qwen3.feed_forward_length", 96)),
        "[128, 64]; expected [128, 96]",
    );
    assert_error(open_bytes(b"<!DOCTYPE html>".to_vec()), "m.gguf is not a GGUF file");

    let files = write_splits(&SyntheticSpec::build_small("llama"), "m", 3);
    let second_name = "m-00002-of-00003.gguf";
    let open_with_second = |content: Option<&[u8]>| {
        let mut files = files.clone();
        files.remove(second_name);
        files.extend(content.map(|bytes| (second_name.to_owned(), bytes.to_vec())));
        open_files(&files)
    };
    assert_error(open_with_second(None), "split 2 of 3 cannot be opened: m-00002-of-00003.gguf");
    assert_error(open_with_second(Some(&files[second_name][..100])), "m-00002-of-00003.gguf is truncated");
    assert_error(open_with_second(Some(&files[second_name][..50_000])), "m-00002-of-00003.gguf is truncated");
    assert_error(open_with_second(Some(&files["m-00003-of-00003.gguf"])), "contains split 3; expected 2");
}

#[test]
fn combined_latent_projection_is_split_and_transposed() {
    let spec =
        SyntheticSpec { layer_count: 1, tensor_type: TensorType::F16, ..SyntheticSpec::build_small("deepseek2") };
    let (properties, mut tensors) = spec.build_content().unwrap();
    let [keys, values] = ["blk.0.attn_k_b.weight", "blk.0.attn_v_b.weight"].map(|name| {
        let (_, tensor) = tensors.remove(tensors.iter().position(|entry| entry.0 == name).unwrap());
        tensor.data.read_all(name, u64::MAX).unwrap()
    });
    let (plain_size, kv_rank) = (spec.head_size, 2 * spec.head_size);
    let mut combined = Vec::new();
    for (keys, values) in keys.chunks(2 * plain_size * kv_rank).zip(values.chunks(2 * spec.head_size * kv_rank)) {
        (0..plain_size).for_each(|row| combined.extend(keys.chunks(2).skip(row).step_by(plain_size).flatten()));
        combined.extend(values);
    }
    let shape = vec![kv_rank, spec.head_count * (plain_size + spec.head_size)];
    let data = Extent::from_bytes(combined);
    tensors.push(("blk.0.attn_kv_b.weight".to_owned(), StoredTensor { tensor_type: TensorType::F16, shape, data }));
    let model = open_bytes(write_gguf(&properties, &tensors)).unwrap();
    assert_eq!(compute_manifest(&model), compute_manifest(&spec.open_model().unwrap()));
}

static SMALL_FILE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let spec = SyntheticSpec { layer_count: 2, hidden_size: 32, ..SyntheticSpec::build_small("deepseek2") };
    spec.build_file().unwrap().read_all("model", u64::MAX).unwrap()
});

proptest! {
    #[test]
    fn mutated_header_is_refused_or_usable(edits in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 1..4)) {
        let mut bytes = SMALL_FILE.clone();
        let header_bytes = find_bytes(&bytes, "blk.1.ffn_down_shexp") + 64;
        edits.into_iter().for_each(|(index, byte)| bytes[index.index(header_bytes)] = byte);
        open_bytes(bytes).iter().for_each(exercise_model);
    }

    #[test]
    fn any_hyperparameter_value_is_refused_or_usable(index: prop::sample::Index, value in prop::sample::select(&[0, 1, 2, 3, 32, 1 << 24, 1 << 31][..])) {
        let edit = |properties: &mut Properties, _: &mut NamedTensors| {
            let key = index.get(&Vec::from_iter(properties.0.keys().cloned())).clone();
            properties.set_value(&key, value);
        };
        open_edited("deepseek2", edit).iter().for_each(exercise_model);
    }

    #[test]
    fn truncated_file_is_refused(length in prop_oneof![0..10_000usize, 0..SMALL_FILE.len()]) {
        assert_error(open_bytes(SMALL_FILE[..length].to_vec()), "truncated");
    }
}

#[test]
fn chat_prompt_has_one_bos_if_the_file_asks_for_it() {
    for (adds_bos, template, expected) in [
        (true, "  {% if true %}a{% endif %}", "<|endoftext|>a"),
        (true, "{{ bos_token }}a", "<|endoftext|>a"),
        (true, "<|endoftext|>a", "<|endoftext|>a"),
        (true, "{# no bos_token #}a{#- nor <|endoftext|> #}", "<|endoftext|>a"),
        (true, "{# b #}{{ bos_token }}a{# c #}", "<|endoftext|>a"),
        (false, "a", "a"),
    ] {
        let edit = |keys: &mut Properties, _: &mut NamedTensors| {
            keys.set_value("tokenizer.ggml.add_bos_token", adds_bos);
            keys.set_value("tokenizer.chat_template", template.to_owned());
        };
        let metadata = open_edited("llama", edit).unwrap().get_metadata().clone();
        let tokenizer = layerpool_tokenizer::Tokenizer::new(&metadata.vocabulary).unwrap();
        let template = layerpool_chat::ChatTemplate::new(&metadata.chat_template.unwrap(), None).unwrap();
        let tokens = template.encode_chat(&tokenizer, &Default::default()).unwrap().tokens;
        assert_eq!(tokens, tokenizer.encode_prompt(expected));
    }
}

#[test]
fn raw_prompt_ends_with_eos_if_the_file_asks_for_it() {
    for (adds_bos, adds_eos, expected) in
        [(true, true, "<|endoftext|>a<|im_end|>"), (false, true, "a<|im_end|>"), (false, false, "a")]
    {
        let edit = |keys: &mut Properties, _: &mut NamedTensors| {
            keys.set_value("tokenizer.ggml.add_bos_token", adds_bos);
            keys.set_value("tokenizer.ggml.add_eos_token", adds_eos);
        };
        let shard = open_edited("llama", edit).unwrap().get_metadata().encode_bytes();
        let tokenizer =
            layerpool_tokenizer::Tokenizer::new(&ModelMetadata::decode_bytes(&shard).unwrap().vocabulary).unwrap();
        assert_eq!(tokenizer.encode_prompt("a"), tokenizer.encode_with_control_tokens(expected, |text| text.into()));
    }
}

#[test]
fn bidirectional_attention_is_refused() {
    let open_model =
        |is_causal| open_edited("qwen3", |properties, _| properties.set_value("qwen3.attention.causal", is_causal));
    assert_error(open_model(false), "attention.causal = false");
    open_model(true).unwrap();
}

#[test]
fn attention_scale_applies_only_to_architectures_with_scale_factors() {
    for (architecture, is_applied) in [("llama", false), ("qwen3", false), ("granitemoe", true)] {
        let key = format!("{architecture}.attention.scale");
        let model = open_edited(architecture, |properties, _| properties.set_value(&key, 0.75)).unwrap();
        assert_eq!(model.get_header().config.attention_scale == 0.75, is_applied, "{architecture}");
    }
}
