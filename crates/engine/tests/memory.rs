//! Real memory use against the profile. This binary has one test, because it measures the whole process.
#![cfg(target_os = "linux")]

use layerpool_engine::{
    ComputePool, ExpertReader, ExpertSource, Isa, PageAccess, RangeOpener, Sampler, Segment, StageModel, build_profile,
    load_all_shards, load_pinned_weights,
};
use layerpool_model::SyntheticSpec;
use layerpool_types::{PAGE_TOKENS, SamplingParameters, ShardKey, Share};
use std::alloc::{GlobalAlloc, Layout, System};
use std::io::{Cursor, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

struct CountingAllocator(AtomicU64);

// SAFETY: every call is passed on to the system allocator unchanged.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        self.0.fetch_add(1, Ordering::Relaxed);
        // SAFETY: the caller upholds the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller upholds the same contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator(AtomicU64::new(0));

fn read_anonymous_bytes() -> u64 {
    let summary = std::fs::read_to_string("/proc/self/smaps_rollup").unwrap();
    let line = summary.lines().find_map(|line| line.strip_prefix("Anonymous:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() * 1024
}

#[test]
fn a_stage_stays_within_its_profile_and_runs_without_allocating() {
    check_resident_stages();
    check_stage_with_experts_on_disk();
}

/// The experts occupy the memory of the unwritten KV pages, and of no others.
fn check_stage_with_experts_on_disk() {
    const PAGE_COUNT: u32 = 1536;
    let base = SyntheticSpec::build_small("qwen3moe");
    let spec = SyntheticSpec { layer_count: 1, hidden_size: 512, feed_forward_size: 512, expert_count: 160, ..base };
    let (model, key, mut bytes) = (spec.open_model().unwrap(), ShardKey::Layer(0), Vec::new());
    model.open_shard(key).read_to_end(&mut bytes).unwrap();
    let (header, bytes): (_, &[u8]) = (model.get_header(), bytes.leak());
    let open_range: Arc<RangeOpener> =
        Arc::new(|range| Ok(Box::new(Cursor::new(&bytes[range.start as usize..range.end as usize]))));
    let profile = build_profile(header).unwrap();
    let kv_bytes = profile.layers[0].kv_bytes_per_token * u64::from(PAGE_COUNT * PAGE_TOKENS);
    let on_disk_bytes = kv_bytes.min(profile.count_pageable_bytes(0, Share::WHOLE));
    let expected_bytes = profile.layers[0].resident_bytes - on_disk_bytes + kv_bytes + profile.scratch_bytes;

    let (initial_bytes, start_time) = (read_anonymous_bytes(), Instant::now());
    let reader = ExpertReader::new(2, Duration::MAX, || {});
    let source = ExpertSource { open_range: open_range.clone(), reader, on_disk_bytes };
    let shard = load_pinned_weights(header, (key, Share::WHOLE), Isa::detect_best(), &*open_range, source).unwrap();
    let (cache, shards) = (shard.get_expert_cache().unwrap().clone(), vec![Arc::new(shard)]);
    let mut stage =
        StageModel::with_kv_loan(header, 0..1, Share::WHOLE, shards, PAGE_COUNT, Some(Arc::new(()))).unwrap();
    for page in 0..PAGE_COUNT {
        stage.access_page(page, PageAccess::Clear).unwrap();
        while cache.get_status().resident_bytes < cache.get_status().capacity_bytes {
            assert!(start_time.elapsed() < Duration::from_secs(120));
            std::thread::sleep(Duration::from_millis(1));
        }
        if page % 16 == 15 {
            let actual_bytes = read_anonymous_bytes() - initial_bytes;
            assert!(actual_bytes <= expected_bytes, "page {page}: {actual_bytes} bytes exceed {expected_bytes}");
            assert!(
                actual_bytes + kv_bytes / 8 >= expected_bytes,
                "page {page}: {actual_bytes} of {expected_bytes} bytes"
            );
        }
    }
}

fn check_resident_stages() {
    const PAGE_COUNT: u32 = 40;
    let mut pool = ComputePool::new(1, Isa::detect_best()).unwrap();
    for architecture in ["llama", "qwen3moe", "deepseek2", "glm-dsa", "gpt-oss", "qwen35moe", "deepseek4", "glm5-next"]
    {
        let base = SyntheticSpec::build_small(architecture);
        let spec = SyntheticSpec { hidden_size: 512, feed_forward_size: 768, vocabulary_size: 20_000, ..base };
        let model = spec.open_model().unwrap();
        let (header, layers) = (model.get_header(), 0..spec.layer_count as u32);
        let profile = build_profile(header).unwrap();
        let shards = profile.layers.iter().chain([&profile.embedding, &profile.head]);
        let shard_bytes: u64 = shards
            .map(|shard| {
                shard.resident_bytes
                    + shard.state_bytes
                    + shard.kv_bytes_per_token * u64::from(PAGE_COUNT * PAGE_TOKENS)
            })
            .sum();
        let expected_bytes = shard_bytes + profile.scratch_bytes + profile.head_scratch_bytes;
        let mut activations = vec![1.0; profile.max_batch_rows as usize * header.config.get_row_width()];
        let tokens: Vec<u32> = (0..profile.max_batch_rows).collect();
        let page_table: Vec<u32> = (0..PAGE_COUNT).collect();
        let mut sampler = Sampler::new(SamplingParameters { top_p: 0.999, ..Default::default() }, None);

        let initial_bytes = read_anonymous_bytes();
        let shards = load_all_shards(&model, &mut pool).unwrap();
        let mut stage = StageModel::new(header, layers.clone(), Share::WHOLE, shards, PAGE_COUNT).unwrap();
        let allocation_count = ALLOCATOR.0.load(Ordering::Relaxed);
        stage.embed_tokens(&tokens, &mut activations).unwrap();
        let segment = Segment {
            activations: &mut activations,
            start_position: 0,
            page_table: &page_table,
            state: Default::default(),
        };
        stage.run_layers(&mut pool, layers, &mut [segment]).unwrap();
        assert_eq!(ALLOCATOR.0.load(Ordering::Relaxed), allocation_count);
        let rows = [&activations[..header.config.get_row_width()]; 20];
        stage.compute_logits(&mut pool, &rows, |_, logits| drop(sampler.sample_token(logits, 0))).unwrap();

        let actual_bytes = read_anonymous_bytes() - initial_bytes;
        assert!(actual_bytes <= expected_bytes, "{architecture}: {actual_bytes} bytes exceed {expected_bytes}");
        assert!(
            actual_bytes >= expected_bytes / 100 * 95,
            "{architecture}: {actual_bytes} of {expected_bytes} bytes are reserved"
        );
    }
}
