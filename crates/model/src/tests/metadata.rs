//! The formats of the metadata shard.

use super::architectures::{get_groups, open_deepseek};
use super::gguf::open_edited;
use super::*;
use crate::bytes::Extent;
use crate::properties::Property;
use crate::{ModelMetadata, SamplingDefaults};

/// The shard that c50e309 stored for the same files, or for files without the keys whose defaults it assumed.
fn encode_reduced_shard(metadata: &ModelMetadata) -> Vec<u8> {
    metadata.list_encodings().last().unwrap().bytes
}

fn assert_complete_encodings_round_trip(metadata: &ModelMetadata) {
    for encoding in metadata.list_encodings().take(3) {
        let mut decoded = ModelMetadata::decode_bytes(&encoding.bytes).unwrap();
        decoded.header.metadata_bytes = metadata.header.metadata_bytes;
        assert!(decoded == *metadata && !encoding.is_incomplete);
    }
}

#[test]
fn optional_fields_survive_every_format() {
    let edit = |keys: &mut Properties, _: &mut NamedTensors| {
        keys.set_value("general.sampling.temp", 0.6);
        keys.set_value("general.sampling.top_k", 20);
        keys.set_value("general.sampling.top_p", 7.0);
        keys.set_value("tokenizer.ggml.pre", "qwen2".to_owned());
        keys.set_value("tokenizer.chat_template.tool_use", "T".to_owned());
    };
    let metadata = open_edited("smollm3", edit).unwrap().get_metadata().clone();
    assert_eq!(metadata.sampling, SamplingDefaults { temperature: Some(0.6), top_k: Some(20), ..Default::default() });
    assert_eq!(metadata.named_chat_templates, [("tool_use".to_owned(), "T".to_owned())].into());
    assert_eq!(metadata.header.config.unrotated_layers, [3]);
    assert_eq!(ModelMetadata::decode_bytes(&metadata.encode_bytes()).unwrap(), metadata);
    assert_complete_encodings_round_trip(&metadata);
}

#[test]
fn unknown_version_or_field_is_refused() {
    let bytes = open_edited("llama", |_, _| {}).unwrap().get_metadata().encode_bytes();
    assert_error(ModelMetadata::decode_bytes(&[&bytes[..2], &[3], &bytes[3..]].concat()), "metadata format \"3\"");
    let (mut renamed, name) = (bytes.clone(), b"latent_attention");
    renamed[bytes.windows(name.len()).position(|window| window == name).unwrap()] = b'p';
    assert_error(ModelMetadata::decode_bytes(&renamed), "unknown field `patent_attention`");
}

/// The expected hashes are those that the programs of 574afca and c50e309 gave the same files.
#[test]
fn files_supply_the_metadata_of_released_manifests() {
    type PropertyEdit = fn(&mut Properties);
    let cases: [(&str, PropertyEdit, [&str; 2], bool); 3] = [
        (
            "llama",
            |keys| keys.set_value("tokenizer.ggml.add_bos_token", true),
            [
                "3017bc9c41a414d4573cab94c8b5c49466158482bdedb137ec0cf141c64d7f72",
                "c1bcccac1057820cf04123da1d6bd3be9ec3e06db2cdc99ea3f83c1d77e7e604",
            ],
            true,
        ),
        (
            "qwen3",
            |keys| keys.set_value("tokenizer.ggml.pre", "qwen2".to_owned()),
            [
                "3e08abffa310fef80a7b396007cc81e753d3cbd10a999549b51729e3fbe4f41c",
                "87ef4f6aa9a2dd488306d351bfe57127a47960d0f0ade2916fcf9cea6e93c348",
            ],
            true,
        ),
        (
            "deepseek2",
            |keys| keys.set_value("deepseek2.attention.layer_norm_rms_epsilon", 1e-5),
            [
                "86838300db6b77b0a56a015abd909a1a134787466c30e459c7411f6dfc2c264b",
                "3ff31ec091c6eb01524cb5b269d901fc347964dd936e442842b5e81cbdf7394c",
            ],
            false,
        ),
    ];
    let is_incomplete = |model: &ModelFile, expected_hash: &str| {
        let build_manifest = |encoding: crate::MetadataEncoding| {
            crate::model_file::replace_metadata(compute_manifest(model), Extent::from_bytes(encoding.bytes)).unwrap()
        };
        let mut manifests = model.get_metadata().list_encodings().map(build_manifest);
        let manifest = manifests.find(|manifest| manifest.compute_hash().to_string() == expected_hash).unwrap();
        model.find_metadata_encoding(&manifest.shards[0]).unwrap().is_incomplete
    };
    for (architecture, edit, hashes, lacks_settings) in cases {
        let model = open_edited(architecture, |keys, _| edit(keys)).unwrap();
        assert_eq!(hashes.map(|hash| is_incomplete(&model, hash)), [false, lacks_settings], "{architecture}");
    }
    let mut files = build_directory();
    files.insert("tokenizer_config.json".to_owned(), br#"{"tokenizer_class": "Qwen2Tokenizer"}"#.to_vec());
    assert!(!is_incomplete(
        &open_files(&files).unwrap(),
        "750664868fa7ba81717d275f7963f298c804fd0e252f20b500e26ff7e08770a2"
    ));
}

#[test]
fn stored_metadata_gets_its_groups_unless_the_file_declared_one() {
    let metadata = open_deepseek(256, |keys| keys.set_value("deepseek2.expert_group_count", 1));
    assert_eq!(get_groups(&metadata), (1, 1));
    assert_complete_encodings_round_trip(&metadata);
    let bytes = encode_reduced_shard(&metadata);
    let record = bytes.strip_suffix(br#"{"declares_single_expert_group":true}"#).unwrap();
    assert_eq!(get_groups(&ModelMetadata::decode_bytes(record).unwrap()), (8, 4));
}

/// 4ac58ba stored `true` for an omitted `norm_topk_prob`, so only the files distinguish that shard from a correct one.
#[test]
fn stored_former_default_is_served_and_does_not_match_the_files_that_omit_it() {
    let [declaring_model, omitting_model] = [Some(true), None].map(|value| {
        let mut files = build_directory();
        let text = str::from_utf8(&files["config.json"]).unwrap().trim_start_matches('\u{feff}');
        let mut config: serde_json::Map<_, _> = serde_json::from_str(text).unwrap();
        config.remove("norm_topk_prob");
        config.extend(value.map(|value| ("norm_topk_prob".to_owned(), value.into())));
        files.insert("config.json".to_owned(), serde_json::to_vec(&config).unwrap());
        open_files(&files).unwrap()
    });
    let shard = encode_reduced_shard(declaring_model.get_metadata());
    assert!(ModelMetadata::decode_bytes(&shard).unwrap().header.config.experts.unwrap().normalizes_weights);
    assert!(omitting_model.get_metadata().list_encodings().all(|encoding| encoding.bytes != shard));
}

#[test]
fn stored_gating_and_rotation_are_refused_unless_the_file_declared_them() {
    for (key, value) in
        [("expert_gating_func", Property::Integer(1)), ("rope.scaling.yarn_beta_fast", Property::Float(32.0))]
    {
        let spec = SyntheticSpec {
            expert_count: 384,
            layer_count: 2,
            head_size: 128,
            ..SyntheticSpec::build_small("deepseek2")
        };
        let (mut keys, tensors) = spec.build_content().unwrap();
        keys.set_value("deepseek2.rope.freq_base", 50_000.0);
        keys.set_value("deepseek2.rope.scaling.factor", 32.0);
        keys.set_value("deepseek2.rope.scaling.original_context_length", 4096);
        keys.0.insert(format!("deepseek2.{key}"), value);
        let model = open_files(&[("m.gguf".to_owned(), write_gguf(&keys, &tensors))].into()).unwrap();
        assert_complete_encodings_round_trip(model.get_metadata());
        assert_error(ModelMetadata::decode_bytes(&encode_reduced_shard(model.get_metadata())), "layerpool model set");
    }
}

#[test]
fn stored_metadata_gets_the_latent_epsilon() {
    let metadata = open_deepseek(8, |keys| keys.set_value("deepseek2.attention.layer_norm_rms_epsilon", 1e-5));
    let stored = ModelMetadata::decode_bytes(&encode_reduced_shard(&metadata)).unwrap();
    assert_eq!(stored.header.config.latent_norm_epsilon, Some(1e-6));
}
