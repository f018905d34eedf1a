//! Corruption, outages and rate limits of a hub, for downloads and for relays.

use super::hub::{FIRST_SPLIT, Fixture, HEADER_BYTES, assert_weights, build_spec};
use super::*;
use crate::open_model;
use layerpool_model::{Activity, Progress};
use layerpool_types::ShardKey;
use std::time::{Duration, Instant};

const SOURCE: &str = "hf:owner/model";
/// The limits that select a download and a relay.
const DOWNLOAD_LIMITS: [u64; 2] = [u64::MAX, 0];

fn start_fixture(download_limit_bytes: u64) -> Fixture {
    let mut fixture = Fixture::start_with_splits();
    fixture.cache.download_limit_bytes = download_limit_bytes;
    fixture
}

/// Every file gets a corruption that still parses: one bit of a weight, a digit or a letter.
#[test]
fn corruption_of_any_file_is_refused() {
    let mut directory = build_directory();
    directory.insert("chat_template.jinja".to_owned(), b"{{ messages }}".to_vec());
    directory.entry("generation_config.json".to_owned()).or_insert(br#"{"use_cache": true}"#.to_vec());
    for (_, bytes) in directory.iter_mut().filter(|(name, _)| name.ends_with(".json")) {
        bytes.truncate(bytes.iter().rposition(|&byte| byte == b'}').unwrap());
        bytes.extend(br#", "unused": 1000}"#);
    }
    for files in &[directory, write_splits(&build_spec(0), "m", 2)] {
        std::thread::scope(|scope| {
            for (name, limit) in files.keys().flat_map(|name| DOWNLOAD_LIMITS.map(|limit| (name, limit))) {
                scope.spawn(move || assert_corruption_is_refused(files, name, limit, false));
                scope.spawn(move || assert_corruption_is_refused(files, name, limit, true));
            }
        });
    }
}

fn assert_corruption_is_refused(files: &Files, name: &str, download_limit_bytes: u64, omits_listed_checksums: bool) {
    let mut fixture = Fixture::start_hub(files.clone());
    fixture.cache.download_limit_bytes = download_limit_bytes;
    fixture.hub.lock_state().omits_listed_checksums = omits_listed_checksums;
    fixture.hub.lock_state().corrupt_byte = Some((name.to_owned(), files[name].len() - 4));
    let message = fixture.open_model(SOURCE).err().expect(name).to_string();
    assert!(message.contains(name) && message.contains("differs from the hub's file list"), "{message}");
    fixture.hub.lock_state().corrupt_byte = None;
    fixture.open_model(SOURCE).unwrap();
}

#[test]
fn relay_refuses_bytes_that_change_after_the_scan() {
    let fixture = start_fixture(0);
    let model = fixture.open_model(SOURCE).unwrap();
    fixture.hub.lock_state().corrupt_byte = Some((FIRST_SPLIT.to_owned(), 2_000_000));
    let read_shard = |&key: &ShardKey| model.open_shard(key).read_to_end(&mut Vec::new()).err();
    let error = model.get_header().shards.keys().find_map(read_shard).unwrap();
    assert!(error.to_string().contains("differ from the verified file"), "{error}");

    let token_offset = fixture.files[FIRST_SPLIT].windows(6).position(|bytes| bytes == b"im_end").unwrap();
    fixture.hub.lock_state().corrupt_byte = Some((FIRST_SPLIT.to_owned(), token_offset));
    assert_error(fixture.open_model(SOURCE), "differ from the verified file");
    fixture.hub.lock_state().corrupt_byte = None;
    exercise_model(&model);
}

#[test]
fn relay_verifies_and_hashes_in_one_pass_and_only_once() {
    let fixture = start_fixture(0);
    // Each split's header is read before its verification and after it.
    let header_bytes = 4 * HEADER_BYTES;
    assert_weights(fixture.open_model(SOURCE), 0);
    let served_bytes = std::mem::take(&mut fixture.hub.lock_state().served_bytes);
    assert!(served_bytes - header_bytes < fixture.count_file_bytes() * 11 / 10, "{served_bytes}");
    assert_weights(fixture.open_model(SOURCE), 0);
    assert_eq!(fixture.hub.lock_state().served_bytes, header_bytes);
}

#[test]
fn interrupted_scan_resumes_at_its_checkpoints() {
    let (properties, tensors) = build_spec(0).build_content().unwrap();
    let mut fixture = Fixture::start_hub([("m.gguf".to_owned(), write_gguf(&properties, &tensors))].into());
    (fixture.cache.download_limit_bytes, fixture.cache.hub_outage_timeout) = (0, Duration::from_millis(500));
    fixture.hub.lock_state().max_body_bytes = Some(5 << 20);
    fixture.hub.lock_state().outage_start_bytes = Some(5 << 20);
    assert_error(fixture.open_model(SOURCE), "m.gguf");
    fixture.hub.lock_state().outage_start_bytes = None;
    fixture.hub.lock_state().served_bytes = 0;
    assert_weights(fixture.open_model(SOURCE), 0);
    let served_bytes = fixture.hub.lock_state().served_bytes - 2 * HEADER_BYTES;
    assert!(served_bytes < fixture.count_file_bytes() - (3 << 20), "{served_bytes}");
}

#[test]
fn damaged_cache_files_are_replaced() {
    let get_state_name = |extension| format!("aa.state/{FIRST_SPLIT}.{extension}");
    for (download_limit_bytes, name) in
        [(0, get_state_name("blocks")), (0, get_state_name("checkpoint")), (u64::MAX, format!("aa/{FIRST_SPLIT}"))]
    {
        let fixture = start_fixture(download_limit_bytes);
        fixture.open_model(SOURCE).unwrap();
        let path = fixture.directory.path().join("hub/owner/model").join(name);
        let mut bytes = std::fs::read(&path).unwrap();
        let offset = bytes.len() / 2;
        bytes[offset] ^= 1;
        std::fs::write(&path, bytes).unwrap();
        // The file system's clock may not have advanced since the download.
        std::fs::File::options().write(true).open(&path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        let model = fixture.open_model(SOURCE).unwrap();
        exercise_model(&model);
        assert_weights(Ok(model), 0);
    }
}

#[test]
fn outage_is_reported_and_the_transfer_continues_where_it_ended() {
    for download_limit_bytes in DOWNLOAD_LIMITS {
        let [undisturbed, fixture] = [download_limit_bytes; 2].map(start_fixture);
        undisturbed.open_model(SOURCE).unwrap();
        fixture.hub.lock_state().max_body_bytes = Some(1_234_567);
        fixture.hub.lock_state().outage_start_bytes = Some(3 * HEADER_BYTES);
        let end_outage = |progress: Progress| {
            if progress.activity == Activity::WaitingForHub {
                fixture.hub.lock_state().outage_start_bytes = None;
            }
        };
        assert_weights(open_model(&SOURCE.parse().unwrap(), &fixture.cache, &end_outage), 0);
        assert_eq!(fixture.hub.lock_state().outage_start_bytes, None);
        assert!(fixture.hub.lock_state().served_bytes < undisturbed.hub.lock_state().served_bytes + 100_000);
    }
}

#[test]
fn large_file_is_read_over_several_connections_that_each_recover() {
    let segment_bytes = crate::parallel_stream::SEGMENT_BYTES as usize;
    let spec = SyntheticSpec { feed_forward_size: 16 * build_spec(0).feed_forward_size, ..build_spec(0) };
    let (files, expected) = (write_splits(&spec, "m", 1), compute_manifest(&spec.open_model().unwrap()));
    for download_limit_bytes in DOWNLOAD_LIMITS {
        let mut fixture = Fixture::start_hub(files.clone());
        fixture.cache.download_limit_bytes = download_limit_bytes;
        assert!(fixture.count_file_bytes() > 8 * segment_bytes, "{}", fixture.count_file_bytes());
        fixture.hub.lock_state().failing_offset = Some(segment_bytes);
        let end_outage = |progress: Progress| {
            let mut state = fixture.hub.lock_state();
            // The later segments have arrived beside the failing one. The rest meets short bodies and a new signature.
            if progress.activity == Activity::WaitingForHub && state.failing_offset.take().is_some() {
                assert!((3 * segment_bytes..7 * segment_bytes).contains(&state.served_bytes), "{}", state.served_bytes);
                (state.signature, state.max_body_bytes) = (1, Some(segment_bytes * 2 / 3));
            }
        };
        let model = open_model(&SOURCE.parse().unwrap(), &fixture.cache, &end_outage).unwrap();
        assert!(fixture.hub.lock_state().failing_offset.is_none());
        assert!(compute_manifest(&model) == expected);
    }
}

#[test]
fn rate_limit_is_awaited_without_further_requests() {
    let fixture = start_fixture(u64::MAX);
    fixture.hub.lock_state().rate_limit_end = Some(Instant::now() + Duration::from_millis(2900));
    assert_weights(fixture.open_model(SOURCE), 0);
    assert_eq!(fixture.hub.lock_state().rate_limited_count, 1);
}

#[test]
fn sporadic_refusal_is_retried() {
    let fixture = start_fixture(0);
    fixture.hub.lock_state().failures = vec![403];
    let model = fixture.open_model(SOURCE).unwrap();
    fixture.hub.lock_state().signature += 1;
    fixture.hub.lock_state().failures = vec![403];
    exercise_model(&model);
    assert!(fixture.hub.lock_state().failures.is_empty());
}

#[test]
fn repeated_refusal_during_a_download_is_an_outage() {
    let fixture = Fixture::start_hub(write_splits(&build_spec(0), "m", 1));
    fixture.hub.lock_state().max_body_bytes = Some(4 << 20);
    let start_refusing = |_| {
        let mut state = fixture.hub.lock_state();
        if state.signature == 0 {
            (state.signature, state.failures) = (1, vec![403; 5]);
        }
    };
    assert_weights(open_model(&SOURCE.parse().unwrap(), &fixture.cache, &start_refusing), 0);
    assert!(fixture.hub.lock_state().failures.is_empty());
}

#[test]
fn url_that_is_bound_to_a_range_costs_one_more_resolve_for_each_file() {
    for download_limit_bytes in DOWNLOAD_LIMITS {
        let fixture = start_fixture(download_limit_bytes);
        fixture.hub.lock_state().binds_signature_to_range = true;
        let model = fixture.open_model(SOURCE).unwrap();
        exercise_model(&model);
        assert_weights(Ok(model), 0);
        assert_eq!(fixture.hub.lock_state().redirect_count, 2 * fixture.files.len());
    }
}

#[test]
fn redirect_to_a_maintenance_page_is_an_outage() {
    let mut fixture = start_fixture(u64::MAX);
    fixture.cache.hub_outage_timeout = Duration::from_secs(10);
    fixture.hub.lock_state().maintenance_redirect_count = 4;
    assert_weights(fixture.open_model(SOURCE), 0);
}

#[test]
fn mirror_that_lists_no_sizes_is_downloaded_and_verified() {
    let fixture = start_fixture(u64::MAX);
    fixture.hub.lock_state().omits_listed_sizes = true;
    fixture.hub.lock_state().corrupt_byte = Some((FIRST_SPLIT.to_owned(), 2_000_000));
    assert_error(fixture.open_model(SOURCE), "differs from the hub's file list");
    fixture.hub.lock_state().corrupt_byte = None;
    assert_weights(fixture.open_model(SOURCE), 0);
}

#[cfg(target_os = "linux")]
#[test]
fn download_waits_while_the_disk_is_full() {
    let fixture = start_fixture(u64::MAX);
    let partial_path = fixture.get_cached_path(&format!("{FIRST_SPLIT}.partial"));
    layerpool_model::cache_file::create_parent_directory(&partial_path).unwrap();
    std::os::unix::fs::symlink("/dev/full", &partial_path).unwrap();
    let free_space = |progress: Progress| {
        if progress.activity == Activity::WaitingForDisk {
            std::fs::remove_file(&partial_path).unwrap();
        }
    };
    assert_weights(open_model(&SOURCE.parse().unwrap(), &fixture.cache, &free_space), 0);
}

#[test]
fn maintenance_page_in_plain_text_is_not_taken_for_a_file() {
    let fixture = start_fixture(u64::MAX);
    fixture.hub.lock_state().has_plain_maintenance_page = true;
    fixture.hub.lock_state().maintenance_redirect_count = 4;
    assert_weights(fixture.open_model(SOURCE), 0);
}

#[test]
fn file_that_a_mirror_lacks_at_first_is_used_once_it_exists() {
    let fixture = start_fixture(u64::MAX);
    let name = {
        let state = &mut *fixture.hub.lock_state();
        let name = state.commits[0].1.keys().find(|name| name.ends_with(".gguf")).unwrap().clone();
        state.failing_file = Some((name.clone(), 404));
        (state.omits_listed_sizes, state.omits_listed_checksums) = (true, true);
        name
    };
    let message = fixture.open_model(SOURCE).err().unwrap().to_string();
    fixture.hub.lock_state().failing_file = None;
    assert_weights(fixture.open_model(SOURCE), 0);
    assert!(message.contains(&name) && message.contains("404"), "{message}");
    // The completed list has been stored.
    fixture.hub.lock_state().failing_file = Some((name, 404));
    assert_weights(fixture.open_model(SOURCE), 0);
}

#[test]
fn mirror_that_fails_for_an_unused_file_supplies_the_model() {
    for (omits_listed_sizes, status) in [(false, 502), (true, 403), (true, 404), (true, 416)] {
        let mut fixture = start_fixture(u64::MAX);
        fixture.cache.hub_outage_timeout = Duration::from_secs(60);
        {
            let state = &mut *fixture.hub.lock_state();
            state.commits[0].1.insert("unused.json".to_owned(), b"{}".to_vec());
            state.failing_file = Some(("unused.json".to_owned(), status));
            (state.omits_listed_sizes, state.omits_listed_checksums) = (omits_listed_sizes, true);
        }
        let start_time = Instant::now();
        assert_weights(fixture.open_model(SOURCE), 0);
        assert!(start_time.elapsed() < fixture.cache.hub_outage_timeout / 2);
    }
}

#[test]
fn forbidden_file_of_a_mirror_is_named_and_is_used_once_it_is_permitted() {
    let fixture = start_fixture(u64::MAX);
    fixture.hub.lock_state().omits_listed_sizes = true;
    fixture.hub.lock_state().omits_listed_checksums = true;
    // The mock compares the end of the name, so `.gguf` forbids every split.
    for name in [".gguf", FIRST_SPLIT] {
        fixture.hub.lock_state().failing_file = Some((name.to_owned(), 403));
        let message = fixture.open_model(SOURCE).err().unwrap().to_string();
        assert!([name, "403", "HF_TOKEN"].iter().all(|text| message.contains(text)), "{message}");
        // A single forbidden file is an error only once the model needs it.
        assert_eq!(message.contains("the hub lists"), name == FIRST_SPLIT, "{message}");
    }
    fixture.hub.lock_state().failing_file = None;
    assert_weights(fixture.open_model(SOURCE), 0);
}
