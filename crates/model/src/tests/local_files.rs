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
fn write_snapshot(fixture: &Fixture, commit: &str, files: &Files) -> PathBuf {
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
    let mut fixture = Fixture::start_hub(super::safetensors::build_directory());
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
