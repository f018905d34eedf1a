//! Model files as other tools leave them on a user's disk.

use super::hub::{FIRST_SPLIT, Fixture, assert_weights, build_spec};
use super::mock_hub::compute_checksum;
use super::*;
use std::fs;
use std::path::{Path, PathBuf};

fn write_files(directory: &Path, files: &Files) {
    for (name, bytes) in files {
        fs::create_dir_all(directory.join(name).parent().unwrap()).unwrap();
        fs::write(directory.join(name), bytes).unwrap();
    }
}

/// Stores `files` as `hf download` does, under the checksums of the hub's files. Returns the snapshot's directory.
pub fn write_snapshot(fixture: &Fixture, commit: &str, files: &Files) -> PathBuf {
    let directory = fixture.cache.hugging_face_directory.as_ref().unwrap().join("models--owner--model");
    let snapshot = directory.join("snapshots").join(commit);
    write_files(&directory, &[("refs/main".to_owned(), commit.into())].into());
    write_files(&snapshot, files);
    for (name, bytes) in files {
        let blob_name = format!("blobs/{}", compute_checksum(name, &fixture.files[name]));
        write_files(&directory, &[(blob_name.clone(), bytes.clone())].into());
        #[cfg(unix)]
        {
            fs::remove_file(snapshot.join(name)).unwrap();
            std::os::unix::fs::symlink(directory.join(blob_name), snapshot.join(name)).unwrap();
        }
    }
    snapshot
}

#[test]
fn hugging_face_cache_saves_the_download_even_from_another_commit() {
    for commit in ["aa", "99"] {
        let fixture = Fixture::start_with_splits();
        write_snapshot(&fixture, commit, &fixture.files);
        assert_weights(fixture.open_model("hf:owner/model"), 0);
        assert_eq!(fixture.hub.lock_state().served_bytes, 0);
    }
}

#[test]
fn corrupt_file_in_the_hugging_face_cache_is_downloaded_and_left_unchanged() {
    for listing_failures in [vec![], vec![404; 4]] {
        let fixture = Fixture::start_with_splits();
        let mut files = fixture.files.clone();
        files.get_mut(FIRST_SPLIT).unwrap()[2_000_000] ^= 1;
        let snapshot = write_snapshot(&fixture, "aa", &files);
        // Without the hub's file list, the checksum is the target of a symbolic link.
        fixture.hub.lock_state().failures = if cfg!(unix) { listing_failures } else { vec![] };
        assert_weights(fixture.open_model("hf:owner/model"), 0);
        assert_eq!(fixture.hub.lock_state().served_bytes, files[FIRST_SPLIT].len());
        assert!(fs::read(snapshot.join(FIRST_SPLIT)).unwrap() == files[FIRST_SPLIT]);
    }
}

#[test]
fn snapshot_has_the_repository_name_and_needs_no_hub() {
    let mut fixture = Fixture::start_hub(build_directory());
    let snapshot = write_snapshot(&fixture, "aa", &fixture.files);
    fixture.cache.hub_token = None;
    for source in [snapshot.to_str().unwrap(), snapshot.ancestors().nth(2).unwrap().to_str().unwrap(), "hf:owner/model"]
    {
        assert_eq!(fixture.open_model(source).unwrap().get_header().name, "owner/model", "{source}");
    }
}

#[test]
fn directory_ignores_hidden_files_and_finds_splits_in_a_subdirectory() {
    for stem in ["m", "Q8_0/m"] {
        let (directory, mut files) = (tempfile::tempdir().unwrap(), write_splits(&build_spec(0), stem, 2));
        let attributes: Files = files.keys().map(|name| (name.replace("m-", "._m-"), vec![0, 5, 22, 7])).collect();
        files.extend(attributes);
        write_files(directory.path(), &files);
        assert_weights(ModelFile::open_path(directory.path()), 0);
    }
}

#[test]
fn every_source_that_an_error_suggests_opens_its_file() {
    let stems = ["Q4_K_M/m", "old/Q4_K_M/m", "v2 (a+b)/m-Q4_K_M"];
    let files = (0..).zip(stems).flat_map(|(seed, stem)| write_splits(&build_spec(seed), stem, 2)).collect();
    let fixture = Fixture::start_hub(files);
    let directory = fixture.directory.path().join("local");
    write_files(&directory, &fixture.files);
    for (source, expected_seeds) in
        [("hf:owner/model", &[0, 1, 2][..]), ("hf:owner/model:Q9", &[0, 1, 2]), (directory.to_str().unwrap(), &[0, 2])]
    {
        let message = fixture.open_model(source).err().unwrap().to_string();
        let suggestions: Vec<_> = message.split('"').skip(1).step_by(2).collect();
        assert_eq!(suggestions.len(), expected_seeds.len(), "{message}");
        for (suggestion, &seed) in suggestions.into_iter().zip(expected_seeds) {
            assert_weights(fixture.open_model(suggestion), seed);
        }
    }
}

/// A cache without symbolic links, as on Windows, names no checksums.
fn write_plain_snapshot(fixture: &Fixture, files: &Files) -> PathBuf {
    let directory = fixture.cache.hugging_face_directory.as_ref().unwrap().join("models--owner--model");
    write_files(&directory, &[("refs/main".to_owned(), "aa".into())].into());
    write_files(&directory.join("snapshots/aa"), files);
    directory.join("snapshots/aa")
}

pub fn damage_weights(files: &Files) -> Files {
    let mut files = files.clone();
    files.get_mut(FIRST_SPLIT).unwrap()[2_000_000] ^= 1;
    files
}

#[test]
fn file_that_was_used_without_a_checksum_is_verified_once_the_hub_has_one() {
    for (has_malformed_record, omits_listed_checksums) in [(false, false), (true, false), (false, true)] {
        let mut fixture = Fixture::start_with_splits();
        fixture.hub.lock_state().omits_listed_checksums = omits_listed_checksums;
        let snapshot = write_plain_snapshot(&fixture, &damage_weights(&fixture.files));
        let token = fixture.cache.hub_token.take();
        compute_manifest(&fixture.open_model("hf:owner/model").unwrap());
        if has_malformed_record {
            let record_path = fixture.directory.path().join(format!("hub/owner/model/aa.state/{FIRST_SPLIT}.verified"));
            fs::write(record_path, layerpool_model::bytes::open_file(&snapshot.join(FIRST_SPLIT)).unwrap().1.text)
                .unwrap();
        }
        fixture.cache.hub_token = token;
        assert_weights(fixture.open_model("hf:owner/model"), 0);
    }
}

/// Lists all of the fixture's files for the commit of `snapshot`, as recent versions of `hf download` do.
fn write_file_list(fixture: &Fixture, snapshot: &Path) {
    let entries = fixture.files.iter().map(|(name, bytes)| {
        let key = if name.ends_with(".json") || name.ends_with(".jinja") { "blob_id" } else { "lfs_sha256" };
        let mut entry = serde_json::json!({"blob_id": "0".repeat(40)});
        entry[key] = compute_checksum(name, bytes).into();
        (name.clone(), entry)
    });
    let tree = serde_json::json!({"format_version": 1, "files": serde_json::Map::from_iter(entries)});
    write_files(&snapshot.join("../.."), &[("trees/aa.json".to_owned(), tree.to_string().into_bytes())].into());
}

/// The Hugging Face cache has a checkpoint without `omitted_name`, and a file list that names it.
fn start_with_partial_snapshot(omitted_name: &str) -> Fixture {
    let mut files = build_directory();
    files.entry(omitted_name.to_owned()).or_insert("T".into());
    let fixture = Fixture::start_hub(files.clone());
    files.remove(omitted_name);
    write_file_list(&fixture, &write_snapshot(&fixture, "aa", &files));
    fixture
}

fn has_stop_token_of_generation_config(model: &ModelFile) -> bool {
    model.get_metadata().vocabulary.options.stop_tokens.contains(&3)
}

#[test]
fn first_use_awaits_the_hub_only_for_a_listed_setting_that_the_cache_lacks() {
    for (omitted_name, expected_failure_count) in [("generation_config.json", 0), ("trainer_state.json", 2)] {
        let fixture = start_with_partial_snapshot(omitted_name);
        fixture.hub.lock_state().failures = vec![503; 3];
        assert!(has_stop_token_of_generation_config(&fixture.open_model("hf:owner/model").unwrap()));
        assert_eq!(fixture.hub.lock_state().failures.len(), expected_failure_count);
    }
}

#[test]
fn partial_snapshot_does_not_serve_offline_without_its_settings() {
    for name in ["generation_config.json", "chat_template.jinja", "additional_chat_templates/tool_use.jinja"] {
        let mut fixture = start_with_partial_snapshot(name);
        fixture.cache.is_offline = true;
        assert_error(fixture.open_model("hf:owner/model"), &format!("cache lacks {name}"));
        fixture.cache.is_offline = false;
        assert!(has_stop_token_of_generation_config(&fixture.open_model("hf:owner/model").unwrap()));
    }
}

#[test]
fn partial_snapshot_is_refused_if_the_hub_closes_its_connections() {
    let mut fixture = start_with_partial_snapshot("generation_config.json");
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    fixture.cache.hub_endpoint = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || listener.incoming().for_each(drop));
    assert_error(fixture.open_model("hf:owner/model"), "cache lacks generation_config.json");
}

#[test]
fn partial_snapshot_supplies_the_weights_of_a_selected_model_without_the_hub() {
    let mut fixture = start_with_partial_snapshot("generation_config.json");
    fixture.cache.omits_uncached_files = true;
    fixture.hub.lock_state().failures = vec![503; 3];
    fixture.open_model("hf:owner/model").unwrap();
    assert_eq!(fixture.hub.lock_state().failures.len(), 2);
}

#[test]
fn file_list_of_the_hugging_face_cache_verifies_its_files_offline() {
    for is_damaged in [false, true] {
        let mut fixture = Fixture::start_with_splits();
        let files = if is_damaged { damage_weights(&fixture.files) } else { fixture.files.clone() };
        write_file_list(&fixture, &write_plain_snapshot(&fixture, &files));
        fixture.cache.is_offline = true;
        assert_eq!(fixture.open_model("hf:owner/model").is_err(), is_damaged);
    }
}

#[test]
fn file_list_of_the_hugging_face_cache_rejects_an_emptied_file_offline() {
    for template in ["", "T"] {
        let mut files = build_directory();
        files.insert("chat_template.jinja".into(), template.into());
        let mut fixture = Fixture::start_hub(files.clone());
        files.insert("chat_template.jinja".into(), Vec::new());
        write_file_list(&fixture, &write_plain_snapshot(&fixture, &files));
        fixture.cache.is_offline = true;
        assert_eq!(fixture.open_model("hf:owner/model").is_ok(), template.is_empty());
    }
}

fn start_mirror_without_checksums() -> Fixture {
    let fixture = Fixture::start_with_splits();
    fixture.hub.lock_state().omits_listed_checksums = true;
    fixture.hub.lock_state().omits_entity_tags = true;
    fixture
}

#[test]
fn cached_file_that_differs_from_a_mirror_without_checksums_is_refused() {
    let fixture = start_mirror_without_checksums();
    let snapshot = write_plain_snapshot(&fixture, &damage_weights(&fixture.files));
    assert_error(fixture.open_model("hf:owner/model"), "no checksum tells which is damaged");
    fs::remove_file(snapshot.join(FIRST_SPLIT)).unwrap();
    assert_weights(fixture.open_model("hf:owner/model"), 0);
    fixture.hub.lock_state().served_bytes = 0;
    assert_weights(fixture.open_model("hf:owner/model"), 0);
    assert_eq!(fixture.hub.lock_state().served_bytes, 0);
}

#[test]
fn damaged_mirror_does_not_replace_a_cached_file() {
    for was_used_offline in [false, true] {
        let mut fixture = start_mirror_without_checksums();
        write_plain_snapshot(&fixture, &fixture.files);
        fixture.hub.lock_state().corrupt_byte = Some((FIRST_SPLIT.to_owned(), 2_000_000));
        if was_used_offline {
            fixture.cache.is_offline = true;
            assert_weights(fixture.open_model("hf:owner/model"), 0);
            fixture.cache.is_offline = false;
            let verdict = crate::verify_cached_files(&"hf:owner/model".parse().unwrap(), &fixture.cache).unwrap();
            assert_eq!(verdict, Some(crate::FileVerdict::Unverified));
        } else {
            assert_error(fixture.open_model("hf:owner/model"), "no checksum tells which is damaged");
            fixture.hub.lock_state().corrupt_byte = None;
        }
        assert_weights(fixture.open_model("hf:owner/model"), 0);
        assert!(!fixture.get_cached_path(FIRST_SPLIT).exists());
    }
}

#[test]
fn one_damaged_transfer_from_a_mirror_does_not_reject_an_intact_file() {
    let fixture = start_mirror_without_checksums();
    write_plain_snapshot(&fixture, &fixture.files);
    fixture.hub.lock_state().corrupt_byte = Some((FIRST_SPLIT.to_owned(), 2_000_000));
    fixture.hub.lock_state().corrupts_once = true;
    assert_weights(fixture.open_model("hf:owner/model"), 0);
    assert_eq!(fixture.hub.lock_state().corrupt_byte, None);
    assert_weights(fixture.open_model("hf:owner/model"), 0);
}

#[test]
fn partial_download_without_a_checksum_is_resumed_only_if_it_is_intact() {
    for is_damaged in [false, true] {
        let mut fixture = start_mirror_without_checksums();
        fixture.files = write_splits(&SyntheticSpec { feed_forward_size: 16_384, ..build_spec(0) }, "Q8_0/m-Q8_0", 1);
        let (name, content) = fixture.files.first_key_value().unwrap();
        fixture.hub.lock_state().commits[0].1 = fixture.files.clone();
        fixture.hub.lock_state().max_body_bytes = Some(1 << 20);
        fixture.hub.lock_state().outage_start_bytes = Some(content.len() * 3 / 4);
        fixture.cache.hub_outage_timeout = std::time::Duration::from_millis(500);
        assert!(fixture.open_model("hf:owner/model").is_err());
        let partial_path = fixture.get_cached_path(&format!("{name}.partial"));
        let mut bytes = fs::read(&partial_path).unwrap();
        bytes[1_500_000] ^= u8::from(is_damaged);
        // As after a power failure.
        bytes.extend([0xaa; 1000]);
        fs::write(&partial_path, bytes).unwrap();
        fixture.hub.lock_state().outage_start_bytes = None;
        fixture.hub.lock_state().served_bytes = 0;
        fixture.cache.hub_outage_timeout = std::time::Duration::from_secs(60);
        fixture.open_model("hf:owner/model").unwrap();
        assert!(fs::read(fixture.get_cached_path(name)).unwrap() == *content, "is_damaged: {is_damaged}");
        assert_eq!(fixture.hub.lock_state().served_bytes >= content.len(), is_damaged);
    }
}

#[test]
#[should_panic(expected = "known bug stale-file-hashes")]
fn damaged_file_without_a_checksum_is_refused_offline() {
    let mut fixture = Fixture::start_with_splits();
    write_plain_snapshot(&fixture, &damage_weights(&fixture.files));
    fixture.cache.hub_token = None;
    assert!(fixture.open_model("hf:owner/model").is_err(), "known bug stale-file-hashes");
}

fn is_refused_or_intact(model: Result<ModelFile>) -> bool {
    let expected_manifest = compute_manifest(&build_spec(0).open_model().unwrap());
    model.ok().is_none_or(|model| compute_manifest(&model) == expected_manifest)
}

#[test]
#[should_panic(expected = "known bug stale-file-hashes")]
fn damaged_file_of_a_mirror_without_checksums_does_not_serve() {
    let fixture = start_mirror_without_checksums();
    fixture.hub.lock_state().corrupt_byte = Some((FIRST_SPLIT.to_owned(), 2_000_000));
    assert!(is_refused_or_intact(fixture.open_model("hf:owner/model")), "known bug stale-file-hashes");
}

#[test]
#[should_panic(expected = "known bug stale-file-hashes")]
fn damaged_copy_that_was_used_offline_does_not_serve_beside_an_intact_mirror() {
    let mut fixture = start_mirror_without_checksums();
    write_plain_snapshot(&fixture, &damage_weights(&fixture.files));
    fixture.cache.is_offline = true;
    compute_manifest(&fixture.open_model("hf:owner/model").unwrap());
    fixture.cache.is_offline = false;
    crate::verify_cached_files(&"hf:owner/model".parse().unwrap(), &fixture.cache).unwrap();
    assert!(is_refused_or_intact(fixture.open_model("hf:owner/model")), "known bug stale-file-hashes");
}

#[test]
fn first_use_without_the_hub_pins_the_commit() {
    let mut fixture = Fixture::start_with_splits();
    let snapshot = write_snapshot(&fixture, "aa", &fixture.files);
    fixture.hub.lock_state().commits.push(("bb".to_owned(), write_splits(&build_spec(1), "m", 2)));
    let token = fixture.cache.hub_token.take();
    assert_weights(fixture.open_model("hf:owner/model"), 0);
    fs::write(snapshot.join("../../refs/main"), "bb").unwrap();
    assert_weights(fixture.open_model("hf:owner/model"), 0);
    fixture.cache.hub_token = token;
    assert_weights(fixture.open_model("hf:owner/model"), 0);
}

#[test]
fn cached_file_with_a_damaged_header_is_downloaded() {
    let fixture = Fixture::start_with_splits();
    let mut files = fixture.files.clone();
    files.get_mut(FIRST_SPLIT).unwrap()[..4096].fill(0);
    write_snapshot(&fixture, "aa", &files);
    crate::read_header(&"hf:owner/model".parse().unwrap(), &fixture.cache).unwrap();
    assert_weights(fixture.open_model("hf:owner/model"), 0);
}

/// Replaces the file, and keeps its size and modification time.
#[cfg(unix)]
fn replace_silently(path: &Path, bytes: &[u8]) {
    let read_version = || layerpool_model::bytes::open_file(path).unwrap().1;
    let (version, modification_time) = (read_version(), path.metadata().unwrap().modified().unwrap());
    // The file system's clock advances in steps.
    while read_version().change_time == version.change_time {
        fs::write(path, bytes).unwrap();
        fs::File::options().write(true).open(path).unwrap().set_modified(modification_time).unwrap();
    }
    assert_eq!(read_version().text, version.text);
}

#[cfg(unix)]
#[test]
fn change_that_keeps_size_and_modification_time_is_noticed() {
    let fixture = Fixture::start_with_splits();
    assert_weights(fixture.open_model("hf:owner/model"), 0);
    replace_silently(&fixture.get_cached_path(FIRST_SPLIT), &damage_weights(&fixture.files)[FIRST_SPLIT]);
    fixture.open_model("hf:owner/model").unwrap();
    assert!(fs::read(fixture.get_cached_path(FIRST_SPLIT)).unwrap() == fixture.files[FIRST_SPLIT]);

    let directory = fixture.directory.path().join("local");
    write_files(&directory, &fixture.files);
    assert_weights(fixture.open_model(directory.to_str().unwrap()), 0);
    for (name, bytes) in write_splits(&build_spec(1), "Q8_0/m-Q8_0", 2) {
        replace_silently(&directory.join(name), &bytes);
    }
    assert_weights(fixture.open_model(directory.to_str().unwrap()), 1);
}

#[test]
fn splits_that_lack_an_optional_tensor_are_refused() {
    let (mut properties, mut tensors) = build_spec(0).build_content().unwrap();
    properties.set_value("split.count", 2);
    properties.set_value("split.tensors.count", tensors.len());
    tensors.retain(|(name, _)| name != "output.weight");
    let mut second_properties = Properties::default();
    second_properties.set_value("split.no", 1);
    let files = [
        ("m-00001-of-00002.gguf".to_owned(), write_gguf(&properties, &tensors[..3])),
        ("m-00002-of-00002.gguf".to_owned(), write_gguf(&second_properties, &tensors[3..])),
    ];
    assert_error(open_files(&files.into()), "split.tensors.count");
}

#[test]
fn corruption_that_a_reader_reports_is_repaired_at_the_next_use() {
    let fixture = Fixture::start_with_splits();
    let (model, path) = (fixture.open_model("hf:owner/model").unwrap(), fixture.get_cached_path(FIRST_SPLIT));
    let old_version = layerpool_model::bytes::open_file(&path).unwrap().1;
    fs::write(&path, &damage_weights(&fixture.files)[FIRST_SPLIT]).unwrap();
    // A disk damages a file without changing its times.
    let version = layerpool_model::bytes::open_file(&path).unwrap().1;
    let record_path = fixture.directory.path().join(format!("hub/owner/model/aa.state/{FIRST_SPLIT}.verified"));
    let record = fs::read_to_string(&record_path).unwrap().replace(&old_version.text, &version.text);
    fs::write(record_path, record.replace(&old_version.change_time, &version.change_time)).unwrap();
    layerpool_types::ShardSource::report_corruption(&model);
    assert_weights(fixture.open_model("hf:owner/model"), 0);
}

#[cfg(unix)]
#[test]
fn file_with_a_malformed_record_is_verified_again() {
    let fixture = Fixture::start_with_splits();
    fixture.open_model("hf:owner/model").unwrap();
    let path = fixture.get_cached_path(FIRST_SPLIT);
    let record_path = fixture.directory.path().join(format!("hub/owner/model/aa.state/{FIRST_SPLIT}.verified"));
    fs::write(&record_path, layerpool_model::bytes::open_file(&path).unwrap().1.text).unwrap();
    replace_silently(&path, &damage_weights(&fixture.files)[FIRST_SPLIT]);
    assert_weights(fixture.open_model("hf:owner/model"), 0);
}

#[test]
fn reported_corruption_repeats_the_verification() {
    let fixture = Fixture::start_with_splits();
    let model = fixture.open_model("hf:owner/model").unwrap();
    let verifies_files = || {
        let has_verified = std::sync::Mutex::new(false);
        let record_progress = |progress: layerpool_model::Progress| {
            let is_verifying = matches!(progress.activity, layerpool_model::Activity::Verifying);
            *has_verified.lock().unwrap() |= is_verifying && progress.done_bytes > 0;
        };
        crate::open_model(&"hf:owner/model".parse().unwrap(), &fixture.cache, &record_progress).unwrap();
        has_verified.into_inner().unwrap()
    };
    assert!(!verifies_files());
    layerpool_types::ShardSource::report_corruption(&model);
    assert!(verifies_files());
}

#[cfg(unix)]
#[test]
fn verified_file_is_used_although_its_record_cannot_be_written() {
    let mut fixture = Fixture::start_with_splits();
    assert_weights(fixture.open_model("hf:owner/model"), 0);
    let record_path = fixture.directory.path().join(format!("hub/owner/model/aa.state/{FIRST_SPLIT}.verified"));
    fs::remove_file(&record_path).unwrap();
    fs::create_dir(&record_path).unwrap();
    let hub_token = fixture.cache.hub_token.take();
    assert_weights(fixture.open_model("hf:owner/model"), 0);

    replace_silently(&fixture.get_cached_path(FIRST_SPLIT), &damage_weights(&fixture.files)[FIRST_SPLIT]);
    assert!(fixture.open_model("hf:owner/model").is_err());
    fixture.cache.hub_token = hub_token;
    assert_weights(fixture.open_model("hf:owner/model"), 0);
}
