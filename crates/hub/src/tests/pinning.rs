//! A source gives the same weights whatever the hub answers later.

use super::hub::{FIRST_SPLIT, Fixture, assert_weights, build_spec};
use super::local_files::{damage_weights, write_snapshot};
use super::*;

#[test]
fn exact_source_keeps_its_file_when_the_hub_lists_a_better_match() {
    let cached_files = write_splits(&build_spec(0), "m-UD-Q4_K_M", 2);
    let files = cached_files.clone().into_iter().chain(write_splits(&build_spec(1), "m-Q4_K_M", 2));
    let mut fixture = Fixture::start_hub(files.collect());
    write_snapshot(&fixture, "aa", &cached_files);
    let token = fixture.cache.hub_token.take();
    let model = fixture.open_model("hf:owner/model:Q4_K_M").unwrap();
    fixture.cache.hub_token = token;
    assert_weights(fixture.open_model(model.get_exact_source().unwrap()), 0);
    assert_eq!(fixture.hub.lock_state().served_bytes, 0);
}

#[test]
fn exact_source_of_a_download_needs_no_hub() {
    for (files, expected_source) in [
        (build_directory(), "hf:owner/model@aa"),
        (write_splits(&build_spec(0), "m", 2), "hf:owner/model@aa:m-00001-of-00002.gguf"),
    ] {
        let fixture = Fixture::start_hub(files);
        let model = fixture.open_model("hf:owner/model").unwrap();
        assert_eq!(model.get_exact_source(), Some(expected_source));
        fixture.hub.lock_state().failures = vec![500];
        assert!(compute_manifest(&fixture.open_model(expected_source).unwrap()) == compute_manifest(&model));
        assert_eq!(fixture.hub.lock_state().failures, [500], "a request was sent");
    }
}

#[test]
fn listing_of_another_commit_is_refused() {
    let (fixture, commit) = (Fixture::start_with_splits(), "c".repeat(40));
    fixture.hub.lock_state().commits.push(("bb".to_owned(), write_splits(&build_spec(1), "m", 2)));
    fixture.hub.lock_state().ignores_revision = true;
    let source = format!("hf:owner/model@{commit}");
    assert_error(fixture.open_model(&source), "has no commit");
    write_snapshot(&fixture, &commit, &fixture.files);
    assert_weights(fixture.open_model(&source), 0);
}

#[test]
fn offline_mode_sends_no_request() {
    let mut fixture = Fixture::start_with_splits();
    fixture.hub.lock_state().commits.push(("bb".to_owned(), write_splits(&build_spec(1), "m", 2)));
    fixture.hub.lock_state().failures = vec![500];
    fixture.cache.is_offline = true;
    assert_error(fixture.open_model("hf:owner/model"), "HF_HUB_OFFLINE");
    write_snapshot(&fixture, "aa", &fixture.files);
    assert_weights(fixture.open_model("hf:owner/model"), 0);
    assert_eq!(fixture.hub.lock_state().failures, [500], "a request was sent");
}

#[test]
fn outage_is_awaited_only_if_the_hugging_face_cache_is_incomplete() {
    for (cached_count, expected_failure_count) in [(2, 2), (1, 0)] {
        let fixture = Fixture::start_with_splits();
        write_snapshot(&fixture, "aa", &fixture.files.clone().into_iter().take(cached_count).collect());
        fixture.hub.lock_state().failures = vec![503; 3];
        assert_weights(fixture.open_model("hf:owner/model"), 0);
        assert_eq!(fixture.hub.lock_state().failures.len(), expected_failure_count);
    }
}

#[test]
fn masked_checksum_is_requested_again_with_the_token() {
    let mut fixture = Fixture::start_with_splits();
    fixture.hub.lock_state().is_gated = true;
    let token = fixture.cache.hub_token.take();
    assert_error(fixture.open_model("hf:owner/model"), "HF_TOKEN");
    fixture.cache.hub_token = token;
    let damaged_bytes = &damage_weights(&fixture.files)[FIRST_SPLIT];
    layerpool_model::cache_file::write_file_atomically(&fixture.get_cached_path(FIRST_SPLIT), damaged_bytes).unwrap();
    assert_weights(fixture.open_model("hf:owner/model"), 0);
}

#[test]
fn damaged_download_is_replaced_although_the_hub_has_no_checksum() {
    let fixture = Fixture::start_with_splits();
    fixture.hub.lock_state().omits_listed_checksums = true;
    fixture.hub.lock_state().omits_entity_tags = true;
    assert_weights(fixture.open_model("hf:owner/model"), 0);
    let path = fixture.get_cached_path(FIRST_SPLIT);
    std::fs::write(&path, &damage_weights(&fixture.files)[FIRST_SPLIT]).unwrap();
    // The file system's clock may not have advanced since the download.
    std::fs::File::options().write(true).open(&path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    assert_weights(fixture.open_model("hf:owner/model"), 0);
}
