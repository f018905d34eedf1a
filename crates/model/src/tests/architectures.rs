//! Defaults of omitted keys, and the variants in which converters store the same model.

use super::gguf::open_edited;
use super::*;
use crate::bytes::Extent;
use crate::properties::Property;
use crate::{ExpertGating, ModelMetadata};

pub fn open_deepseek(expert_count: usize, edit: impl FnOnce(&mut Properties)) -> ModelMetadata {
    let spec = SyntheticSpec { expert_count, layer_count: 2, ..SyntheticSpec::build_small("deepseek2") };
    let (mut properties, tensors) = spec.build_content().unwrap();
    properties.0.retain(|key, _| !key.contains("expert_group"));
    edit(&mut properties);
    open_files(&[("m.gguf".to_owned(), write_gguf(&properties, &tensors))].into()).unwrap().get_metadata().clone()
}

pub fn get_groups(metadata: &ModelMetadata) -> (usize, usize) {
    metadata.header.config.experts.as_ref().map(|experts| (experts.group_count, experts.active_group_count)).unwrap()
}

fn assert_same_model(architecture: &str, edit: impl FnOnce(&mut Properties, &mut NamedTensors)) {
    let expected = compute_manifest(&open_edited(architecture, |_, _| {}).unwrap());
    assert_eq!(compute_manifest(&open_edited(architecture, edit).unwrap()), expected);
}

#[test]
fn unsupported_projector_file_leaves_the_text_model_unchanged() {
    let (properties, tensors) = SyntheticSpec::build_small("deepseek2").build_content().unwrap();
    let mut files = Files::from([("m.gguf".to_owned(), write_gguf(&properties, &tensors))]);
    let expected = compute_manifest(&open_files(&files).unwrap());
    let mut projector = Properties::default();
    projector.set_value("clip.projector_type", "kimik25".to_owned());
    files.insert("mmproj-F16.gguf".to_owned(), write_gguf(&projector, &NamedTensors::default()));
    assert_eq!(compute_manifest(&open_files(&files).unwrap()), expected);
}

/// An `idefics3` projector as llama.cpp's converter writes it. `network_names` are those of the two feed-forward matrices.
fn write_idefics_projector(output_size: usize, network_names: [&str; 2]) -> Vec<u8> {
    let mut properties = Properties::default();
    properties.set_value("clip.projector_type", "idefics3".to_owned());
    let sizes = [("image_size", 8), ("patch_size", 2), ("embedding_length", 16), ("feed_forward_length", 32)];
    let counts = [("block_count", 1), ("attention.head_count", 1), ("projector.scale_factor", 2_usize)];
    sizes.into_iter().chain(counts).for_each(|(key, size)| properties.set_value(&format!("clip.vision.{key}"), size));
    properties.set_value("clip.vision.attention.layer_norm_epsilon", 1e-6);
    ["mean", "std"].iter().for_each(|key| properties.set_value(&format!("clip.vision.image_{key}"), vec![0.5; 3]));
    let mut layers = vec![("v.patch_embd".to_owned(), vec![2, 2, 3, 16])];
    layers.extend(["v.post_ln", "v.blk.0.ln1", "v.blk.0.ln2"].map(|name| (name.to_owned(), vec![16])));
    layers.extend(["q", "k", "v", "out"].map(|role| (format!("v.blk.0.attn_{role}"), vec![16, 16])));
    layers.extend(network_names.map(|name| format!("v.blk.0.{name}")).into_iter().zip([vec![16, 32], vec![32, 16]]));
    let biases = layers.iter().map(|(stem, shape)| (format!("{stem}.bias"), shape[shape.len() - 1..].to_vec()));
    let unbiased = [("v.position_embd".to_owned(), vec![16, 16]), ("mm.model.fc".to_owned(), vec![64, output_size])];
    let weights = layers.iter().cloned().chain(unbiased).map(|(stem, shape)| (format!("{stem}.weight"), shape));
    let build_tensor = |((name, shape), value): ((String, Vec<usize>), u8)| {
        let data = crate::bytes::Extent::from_bytes(vec![value; 4 * shape.iter().product::<usize>()]);
        (name, StoredTensor { tensor_type: layerpool_kernels::TensorType::F32, shape, data })
    };
    write_gguf(&properties, &Vec::from_iter(weights.chain(biases).zip(0..).map(build_tensor)))
}

#[test]
fn projector_of_smolvlm_is_applied_to_its_own_text_model() {
    let (mut properties, tensors) = SyntheticSpec::build_small("llama").build_content().unwrap();
    let other_file = write_gguf(&properties, &tensors);
    let texts = properties.get_texts("tokenizer.ggml.tokens").unwrap().iter_texts();
    let texts = texts.map(|text| if text == "<|im_start|>" { crate::IDEFICS_BOUNDARY } else { text }).collect();
    properties.0.insert("tokenizer.ggml.tokens".into(), crate::properties::Property::Texts(texts));
    let mut files = Files::from([("m.gguf".to_owned(), write_gguf(&properties, &tensors))]);
    let text_model = open_files(&files).unwrap();
    let [model, swapped_model] = [["ffn_up", "ffn_down"], ["ffn_down", "ffn_up"]].map(|names| {
        let projector = write_idefics_projector(text_model.get_header().config.hidden_size, names);
        files.insert("mmproj-F16.gguf".to_owned(), projector);
        open_files(&files).unwrap()
    });
    let vision = model.get_header().config.vision.unwrap();
    assert_eq!(vision.layout, layerpool_types::ImageLayout::Tiled { tile_edge: 8, longest_edge: 32 });
    assert_eq!((vision.merge_edge, vision.filter), (2, layerpool_types::ResampleFilter::Lanczos));
    assert_eq!(compute_manifest(&model), compute_manifest(&swapped_model));
    assert_eq!(compute_manifest(&model.remove_vision_tower().unwrap()), compute_manifest(&text_model));
    for (model_name, own_name, other_names) in [
        ("B-Q4_K_M.gguf", Some("mmproj-B-f16.gguf"), &["A-Q8_0.gguf", "mmproj-A-f16.gguf"][..]),
        ("B/m-Q4_K_M.gguf", Some("B/mmproj-F32.gguf"), &["A/m-Q8_0.gguf", "A/mmproj-F16.gguf"]),
        ("Q4_K_M/B-Q4_K_M.gguf", Some("mmproj-model-f16.gguf"), &["B-Q8_0.gguf"]),
        ("tuned-Q4_K_M.gguf", Some("base.mmproj-Q8_0.gguf"), &["tuned-Q8_0.gguf"]),
        ("B-Q4_K_M.gguf", None, &["A-Q8_0.gguf", "mmproj-A-f16.gguf"]),
        ("B-Q4_K_M.gguf", Some("mmproj-F16-B.gguf"), &["A-Q8_0.gguf", "mmproj-F16-A.gguf"]),
        ("B-Q4_K_M.gguf", None, &["A-Q8_0.gguf", "mmproj-F16.gguf"]),
        ("B-Q4_K_M.gguf", Some("mmproj-F16.gguf"), &["B-UD-IQ2_XS-00001-of-00002.gguf", "B-MXFP4_MOE.gguf"]),
    ] {
        // The other files are empty, so reading one fails.
        let mut directory = Files::from_iter(other_names.iter().map(|&name| (name.to_owned(), Vec::new())));
        directory.insert(model_name.to_owned(), files["m.gguf"].clone());
        directory.extend(own_name.map(|name| (name.to_owned(), files["mmproj-F16.gguf"].clone())));
        assert_eq!(open_files(&directory).unwrap().get_header().config.vision.is_some(), own_name.is_some());
    }
    files.insert("m.gguf".to_owned(), other_file);
    assert_eq!(open_files(&files).unwrap().get_header().config.vision, None);
}

#[test]
fn omitted_expert_groups_are_those_of_the_published_model() {
    for (expert_count, pre_tokenizer, expected) in
        [(256, "gpt-2", (8, 4)), (160, "deepseek-v3", (8, 4)), (384, "kimi-k2", (1, 1)), (64, "kimi-k2", (1, 1))]
    {
        let metadata =
            open_deepseek(expert_count, |keys| keys.set_value("tokenizer.ggml.pre", pre_tokenizer.to_owned()));
        assert_eq!(get_groups(&metadata), expected, "expert_count {expert_count}");
    }
}

#[test]
fn omitted_keys_of_kimi_k2_and_of_sigmoid_routers_have_the_published_values() {
    let get_rope = |expert_count, beta: Option<f64>| {
        let key = "deepseek2.rope.scaling.yarn_beta_fast";
        open_deepseek(expert_count, |keys| beta.into_iter().for_each(|beta| keys.set_value(key, beta)))
            .header
            .config
            .rope
    };
    assert_eq!(get_rope(384, None), get_rope(8, Some(1.0)));
    assert_eq!(get_rope(384, Some(32.0)), get_rope(8, None));
    assert_ne!(get_rope(384, None), get_rope(8, None));
    let metadata = open_deepseek(8, |keys| drop(keys.0.remove("deepseek2.expert_gating_func")));
    assert_eq!(metadata.header.config.experts.unwrap().gating, ExpertGating::Sigmoid);
}

#[test]
fn model_without_its_prediction_layer_has_the_identity_of_files_that_lack_it() {
    for architecture in ["deepseek2", "glm4moe", "glm-dsa", "glm5-next"] {
        let spec = SyntheticSpec::build_small(architecture);
        let model = SyntheticSpec { has_prediction_layer: true, ..spec.clone() }.open_model().unwrap();
        assert!(model.get_header().shards.contains_key(&layerpool_types::ShardKey::Prediction));
        let expected = compute_manifest(&spec.open_model().unwrap());
        assert_eq!(compute_manifest(&model.remove_prediction_layer().unwrap()), expected);
    }
}

#[test]
fn incomplete_prediction_layers_are_omitted() {
    for (architecture, names) in [("glm4moe", &["nextn.enorm", "attn_norm"][..]), ("deepseek2", &[])] {
        assert_same_model(architecture, |keys, tensors| {
            keys.set_value(&format!("{architecture}.block_count"), 5);
            keys.set_value(&format!("{architecture}.nextn_predict_layers"), 1);
            let norm = tensors[1].1.clone();
            tensors.extend(names.iter().map(|name| (format!("blk.4.{name}.weight"), norm.clone())));
        });
    }
    // Here `block_count` excludes the declared layer, so the last block is an ordinary one.
    assert_same_model("deepseek2", |keys, _| keys.set_value("deepseek2.nextn_predict_layers", 1));
    assert_error(open_edited("glm4moe", |keys, _| keys.set_value("glm4moe.block_count", 5)), "blk.4.attn_norm");
}

#[test]
fn smollm3_uses_a_word_that_no_merge_produces() {
    for (architecture, expected_count) in [("smollm3", 1), ("llama", 2)] {
        let edit = |keys: &mut Properties, _: &mut NamedTensors| {
            keys.set_value("tokenizer.ggml.pre", "smaug-bpe".to_owned());
            keys.0.insert("tokenizer.ggml.merges".to_owned(), Property::Texts(["a b".to_owned()].iter().collect()));
        };
        let tokenizer = Tokenizer::new(&open_edited(architecture, edit).unwrap().get_metadata().vocabulary).unwrap();
        assert_eq!(tokenizer.encode_text("é").len(), expected_count, "{architecture}");
    }
}

#[test]
fn qwen_gguf_composes_characters_as_its_published_tokenizer_does() {
    let edit = |keys: &mut Properties, _: &mut NamedTensors| keys.set_value("tokenizer.ggml.pre", "qwen2".to_owned());
    let bytes = open_edited("qwen3", edit).unwrap().get_metadata().encode_bytes();
    let tokenizer = Tokenizer::new(&ModelMetadata::decode_bytes(&bytes).unwrap().vocabulary).unwrap();
    assert_eq!(tokenizer.encode_text("e\u{301}"), tokenizer.encode_text("\u{e9}"));
    // The tables of Transformers' normalizer are those of Unicode 9, which lacks these marks and this composition.
    for text in ["a\u{1df6}\u{323}", "a\u{d3b}\u{334}", "\u{11935}\u{11930}"] {
        let bytes = tokenizer.encode_text(text).into_iter().flat_map(|id| tokenizer.get_token_bytes(id).to_vec());
        assert_eq!(Vec::from_iter(bytes), text.as_bytes(), "{text:?}");
    }
}

#[test]
fn fused_tensors_are_split() {
    assert_fused_tensors_are_split(
        "qwen35",
        &[
            ("attn_qkv_gate.weight", &["attn_qkv.weight", "attn_gate.weight"]),
            ("ssm_beta_alpha.weight", &["ssm_beta.weight", "ssm_alpha.weight"]),
        ],
    );
    assert_fused_tensors_are_split(
        "glm4moe",
        &[
            ("ffn_gate_up_exps.weight", &["ffn_gate_exps.weight", "ffn_up_exps.weight"]),
            ("attn_qkv.weight", &["attn_q.weight", "attn_k.weight", "attn_v.weight"]),
            ("attn_qkv.bias", &["attn_q.bias", "attn_k.bias", "attn_v.bias"]),
        ],
    );
}

fn assert_fused_tensors_are_split(architecture: &str, names: &[(&str, &[&str])]) {
    assert_same_model(architecture, |_, tensors| {
        for (fused_name, part_names) in names {
            let take_part = |part| tensors.extract_if(.., |(name, _)| *name == format!("blk.2.{part}")).next();
            let parts: Vec<_> = part_names.iter().filter_map(take_part).map(|(_, part)| part).collect();
            let (mut shape, mut bytes) = (parts[0].shape.clone(), Vec::new());
            let (axis, matrix_count) = (usize::from(shape.len() > 1), shape.get(2).copied().unwrap_or(1));
            shape[axis] = parts.iter().map(|part| part.shape[axis]).sum();
            for (matrix, part) in (0..matrix_count).flat_map(|matrix| parts.iter().map(move |part| (matrix, part))) {
                let data = part.data.read_all("part", u64::MAX).unwrap();
                bytes.extend(data.chunks(data.len() / matrix_count).nth(matrix).unwrap());
            }
            let fused = StoredTensor { tensor_type: parts[0].tensor_type, shape, data: Extent::from_bytes(bytes) };
            tensors.push((format!("blk.2.{fused_name}"), fused));
        }
    });
}

#[test]
fn latent_epsilon_changes_the_metadata_only_if_the_configured_one_differs() {
    for (norm_epsilon, expected) in [(1e-6, None), (1e-5, Some(1e-6))] {
        let metadata = open_deepseek(8, |properties| {
            properties.set_value("deepseek2.attention.layer_norm_rms_epsilon", norm_epsilon)
        });
        assert_eq!(metadata.header.config.latent_norm_epsilon, expected);
        assert_eq!(ModelMetadata::decode_bytes(&metadata.encode_bytes()).unwrap(), metadata);
    }
}

#[test]
fn omitted_keys_of_glm_5_have_the_published_values() {
    for (context_limit, expected) in [(202_752, Vec::from_iter(0..11)), (1 << 20, vec![0, 1, 2, 6, 10])] {
        let spec = SyntheticSpec {
            layer_count: 11,
            expert_count: 256,
            context_limit,
            ..SyntheticSpec::build_small("glm-dsa")
        };
        // Like the first published files, this one has indexer tensors in every layer.
        let latent_shape = Some(crate::LatentShape { indexer_interval: 1, ..spec.get_latent_shape() });
        let (mut properties, tensors) = SyntheticSpec { latent_shape, ..spec }.build_content().unwrap();
        properties.0.retain(|key, _| !key.contains("indexer.types") && !key.contains("expert_group"));
        let model = open_files(&[("m.gguf".to_owned(), write_gguf(&properties, &tensors))].into()).unwrap();
        let metadata = ModelMetadata::decode_bytes(&model.get_metadata().encode_bytes()).unwrap();
        assert_eq!(get_groups(&metadata), (1, 1));
        assert_eq!(metadata.header.config.indexer.unwrap().layers, expected);
    }
}

#[test]
fn unsupported_pools_and_channel_decays_are_named() {
    for (key, value, expected_text) in [
        (
            "attention.indexer.kpool",
            Property::Integer(8),
            "kpool is 8; expected a power of two from 2 to 64 that divides top_k 52",
        ),
        ("attention.indexer.kpool", Property::Integer(13), "kpool is 13"),
        ("attention.indexer.kpool_select_tail", Property::Boolean(false), "kpool_select_tail = false"),
        ("attention.indexer.types", Property::Integers(vec![1, 1, 1, 0]), "gives layer 3 no indexer"),
        ("attention.head_count_kv", Property::Integers(vec![0, 1]), "has 2 entries for 4 layers"),
        ("kda.gate_lower_bound", Property::Float(1.0), "expected a finite negative number"),
        ("rope.dimension_count", Property::Integer(32), "rope.dimension_count is 32; expected 0"),
    ] {
        let key = format!("glm5-next.{key}");
        assert_error(open_edited("glm5-next", |keys, _| drop(keys.0.insert(key, value))), expected_text);
    }
}

#[test]
fn invalid_indexers_are_named() {
    for (key, value, expected_text) in [
        ("types", Property::Integers(vec![1, 0]), "has 2 entries for 4 layers"),
        ("types", Property::Integers(vec![0, 0, 0, 1]), "gives layer 0 no indexer"),
        ("types", Property::Integers(vec![1, 1, 0, 1]), "blk.1.indexer.attn_q_b.weight"),
        ("head_count", Property::Integer(129), "the limit is 128"),
        ("key_length", Property::Integer(16), "is below rope.dimension_count 32"),
        ("top_k", Property::Integer(0), "top_k is 0"),
        ("kpool", Property::Integer(4), "attention.indexer.kpool"),
    ] {
        let key = format!("glm-dsa.attention.indexer.{key}");
        assert_error(open_edited("glm-dsa", |keys, _| drop(keys.0.insert(key, value))), expected_text);
    }
}
