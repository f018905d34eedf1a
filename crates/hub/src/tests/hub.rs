use super::mock_hub::{MockHub, TOKEN};
use super::*;
use crate::{ModelCache, open_model, read_header};
use layerpool_types::{ShardKey, ShardSource};
use std::path::PathBuf;
use std::sync::Mutex;

pub const FIRST_SPLIT: &str = "Q8_0/m-Q8_0-00001-of-00002.gguf";
/// The first request for a GGUF header.
pub const HEADER_BYTES: usize = 1 << 20;

pub struct Fixture {
    pub hub: MockHub,
    pub cache: ModelCache,
    pub files: Files,
    pub directory: tempfile::TempDir,
}

pub fn build_spec(seed: u64) -> SyntheticSpec {
    SyntheticSpec { seed, feed_forward_size: 4096, has_rope_scaling: false, ..SyntheticSpec::build_small("llama") }
}

impl Fixture {
    pub fn start_hub(files: Files) -> Self {
        let (hub, directory) = (MockHub::serve_files(files.clone()), tempfile::tempdir().unwrap());
        let cache = ModelCache {
            hub_endpoint: hub.endpoint.clone(),
            hub_token: Some(TOKEN.to_owned()),
            hugging_face_directory: Some(directory.path().join("huggingface")),
            ..ModelCache::new(directory.path())
        };
        Self { hub, cache, files, directory }
    }

    pub fn start_with_splits() -> Self {
        Self::start_hub(write_splits(&build_spec(0), "Q8_0/m-Q8_0", 2))
    }

    pub fn open_model(&self, source: &str) -> Result<ModelFile> {
        open_model(&source.parse().unwrap(), &self.cache, &|_| {})
    }

    pub fn get_cached_path(&self, name: &str) -> PathBuf {
        self.directory.path().join("hub/owner/model/aa").join(name)
    }

    pub fn count_file_bytes(&self) -> usize {
        self.files.values().map(Vec::len).sum()
    }
}

#[track_caller]
pub fn assert_weights(model: Result<ModelFile>, seed: u64) {
    assert!(compute_manifest(&model.unwrap()) == compute_manifest(&build_spec(seed).open_model().unwrap()));
}

#[test]
fn download_reports_progress_and_then_works_offline() {
    let fixture = Fixture::start_with_splits();
    let (source, reports) = ("hf:owner/model:q8_0".parse().unwrap(), Mutex::new(Vec::new()));
    let record_progress =
        |progress: layerpool_model::Progress| reports.lock().unwrap().push((progress.done_bytes, progress.total_bytes));
    assert_weights(open_model(&source, &fixture.cache, &record_progress), 0);
    let total_bytes = fixture.count_file_bytes() as u64;
    assert_eq!(reports.lock().unwrap().last(), Some(&(total_bytes, total_bytes)));
    fixture.hub.lock_state().failures = vec![500];
    assert_weights(fixture.open_model("hf:owner/model"), 0);
    assert_eq!(fixture.hub.lock_state().failures, [500], "a request was sent");
}

#[test]
fn sharded_safetensors_work_offline() {
    let fixture = Fixture::start_hub(build_directory());
    let manifest = compute_manifest(&fixture.open_model("hf:owner/model").unwrap());
    assert_eq!(manifest.shards[1..], compute_manifest(&open_files(&fixture.files).unwrap()).shards[1..]);
    drop(fixture.hub);
    exercise_model(&open_model(&"hf:owner/model".parse().unwrap(), &fixture.cache, &|_| {}).unwrap());
}

#[test]
fn model_whose_first_download_failed_for_its_token_map_requires_that_map() {
    let (mut files, name) = (build_directory(), "special_tokens_map.json".to_owned());
    files.insert("tokenizer_config.json".to_owned(), b"{}".into());
    files.insert(name.clone(), br#"{"x": 0, "bos_token": "<end>"}"#.into());
    let fixture = Fixture::start_hub(files);
    // The map still parses, so only its download fails.
    fixture.hub.lock_state().corrupt_byte = Some((name.clone(), 6));
    assert!(fixture.open_model("hf:owner/model").is_err());
    fixture.hub.lock_state().failing_file = Some((name, 401));
    assert!(fixture.open_model("hf:owner/model").is_err());
}

#[test]
fn header_needs_no_weights_and_pins_the_revision() {
    let fixture = Fixture::start_with_splits();
    let header = read_header(&"hf:owner/model".parse().unwrap(), &fixture.cache).unwrap();
    assert_eq!(&header, build_spec(0).open_model().unwrap().get_header());
    assert_eq!(fixture.hub.lock_state().served_bytes, 2 * HEADER_BYTES);
    fixture.hub.lock_state().commits.push(("bb".to_owned(), write_splits(&build_spec(1), "m", 2)));
    assert_weights(fixture.open_model("hf:owner/model"), 0);
    assert_weights(fixture.open_model("hf:owner/model@bb"), 1);
}

#[test]
fn partial_download_is_resumed_after_transient_errors() {
    let fixture = Fixture::start_with_splits();
    let partial_path = fixture.get_cached_path(&format!("{FIRST_SPLIT}.partial"));
    layerpool_model::cache_file::write_file_atomically(&partial_path, &fixture.files[FIRST_SPLIT][..2_000_000])
        .unwrap();
    fixture.hub.lock_state().failures = vec![503, 429];
    assert_weights(fixture.open_model("hf:owner/model"), 0);
    assert_eq!(fixture.hub.lock_state().served_bytes, 2 * HEADER_BYTES + fixture.count_file_bytes() - 2_000_000);
}

#[test]
fn body_that_ends_early_is_continued_where_it_ended() {
    let fixture = Fixture::start_with_splits();
    fixture.hub.lock_state().max_body_bytes = Some(HEADER_BYTES);
    assert_weights(fixture.open_model("hf:owner/model"), 0);
    assert_eq!(fixture.hub.lock_state().served_bytes, 2 * HEADER_BYTES + fixture.count_file_bytes());
}

#[test]
fn corrupt_download_is_deleted() {
    let fixture = Fixture::start_with_splits();
    fixture.hub.lock_state().corrupt_byte = Some((FIRST_SPLIT.to_owned(), 2_000_000));
    assert_error(fixture.open_model("hf:owner/model"), "differs from the hub's file list");
    fixture.hub.lock_state().corrupt_byte = None;
    assert_weights(fixture.open_model("hf:owner/model"), 0);
}

#[test]
fn resumed_download_that_fails_its_checksum_starts_again_once() {
    for is_hub_damaged in [false, true] {
        let fixture = Fixture::start_with_splits();
        // As after a power failure.
        let bytes = [&fixture.files[FIRST_SPLIT][..1_000_000], &[0; 100_000]].concat();
        let partial_path = fixture.get_cached_path(&format!("{FIRST_SPLIT}.partial"));
        layerpool_model::cache_file::write_file_atomically(&partial_path, &bytes).unwrap();
        fixture.hub.lock_state().corrupt_byte = is_hub_damaged.then(|| (FIRST_SPLIT.to_owned(), 2_000_000));
        match is_hub_damaged {
            true => assert_error(fixture.open_model("hf:owner/model"), "differs from the hub's file list"),
            false => assert_weights(fixture.open_model("hf:owner/model"), 0),
        }
    }
}

#[test]
fn model_above_the_limit_is_read_on_demand_across_expired_urls() {
    let mut fixture = Fixture::start_with_splits();
    fixture.cache.download_limit_bytes = fixture.count_file_bytes() as u64 - 1;
    let model = fixture.open_model("hf:owner/model").unwrap();
    assert!(model.is_remote());
    exercise_model(&model);
    assert_eq!(fixture.hub.lock_state().redirect_count, 2);
    fixture.hub.lock_state().signature += 1;
    assert_weights(Ok(model), 0);
    assert!(!fixture.get_cached_path("").exists());
}

#[test]
fn small_interleaved_reads_share_requests() {
    let mut fixture = Fixture::start_with_splits();
    fixture.cache.download_limit_bytes = 0;
    let models = [fixture.open_model("hf:owner/model").unwrap(), build_spec(0).open_model().unwrap()];
    fixture.hub.lock_state().range_count = 0;
    let offsets = (0..1_500_000).step_by(5000);
    for (offset, layer) in offsets.flat_map(|offset| (0..4).map(move |layer| (offset, layer))) {
        let [actual, expected] = models.each_ref().map(|model| {
            let mut bytes = [0; 5000];
            model.read_shard_at(ShardKey::Layer(layer), offset, &mut bytes).unwrap();
            bytes
        });
        assert!(actual == expected, "layer {layer}, offset {offset}");
    }
    let range_count = fixture.hub.lock_state().range_count;
    assert!(range_count < 40, "1200 reads took {range_count} requests");
}

#[test]
fn refusals_precede_the_download() {
    let (mut properties, tensors) = build_spec(0).build_content().unwrap();
    properties.set_value("general.architecture", "mamba".to_owned());
    let mut fixture = Fixture::start_hub([("m-F16.gguf".to_owned(), write_gguf(&properties, &tensors))].into());
    assert_error(fixture.open_model("hf:owner/model"), "unsupported architecture \"mamba\"");
    assert_error(fixture.open_model("hf:owner/model:Q5_K_M"), "name one of \"hf:owner/model:m-F16.gguf\"");
    assert_error(fixture.open_model("hf:owner/other"), "HTTP 404");
    fixture.cache.hub_token = None;
    assert_error(fixture.open_model("hf:owner/model"), "set HF_TOKEN");
    assert_eq!(fixture.hub.lock_state().served_bytes, HEADER_BYTES);
}

#[test]
fn listed_path_outside_the_cache_is_ignored() {
    let fixture = Fixture::start_hub(write_splits(&build_spec(0), "../m", 2));
    assert_error(fixture.open_model("hf:owner/model"), "has neither a GGUF file");
}
