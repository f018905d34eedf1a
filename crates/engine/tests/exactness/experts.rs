//! Caches of experts: any size, resize, read delay or read failure gives the bits of a resident layer, or an error.

use super::groups::ARCHITECTURES;
use super::*;
use layerpool_engine::{
    Block, ExpertCache, ExpertReader, ExpertSource, RangeOpener, TermSums, load_pinned_weights, select_share_bytes,
};
use layerpool_kernels::{MatrixShape, samples::SampleGenerator};
use layerpool_model::{ModelConfig, ModelHeader};
use layerpool_types::ExpertCacheStatus;
use parking_lot::{Mutex, RwLock};
use rand::seq::IndexedMutRandom;
use std::io::{self, Cursor};
use std::time::{Duration, Instant};

const TIMEOUT: Duration = Duration::from_secs(120);
const LENT_PAGE_COUNT: u32 = 64;

/// The faults of all reads of experts.
struct Disk {
    random: Mutex<ChaCha8Rng>,
    failure_probability: Mutex<f64>,
    /// Reads hang while this is locked for writing.
    gate: RwLock<()>,
}

struct FailingReader;

impl Read for FailingReader {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        Err(io::Error::new(io::ErrorKind::InvalidData, "the bytes do not match their hash"))
    }
}

impl Disk {
    /// A failing read delivers wrong bytes, and the error only in place of its end.
    fn open_bytes(&self, bytes: &[u8]) -> Box<dyn Read> {
        drop(self.gate.read());
        let mut random = self.random.lock();
        let (delay, is_damaged) = (random.random_range(0..200), random.random_bool(*self.failure_probability.lock()));
        drop(random);
        std::thread::sleep(Duration::from_micros(delay));
        match is_damaged {
            true => Box::new(Cursor::new(vec![0x11; bytes.len()]).chain(FailingReader)),
            false => Box::new(Cursor::new(bytes.to_vec())),
        }
    }
}

struct LastLayer {
    header: ModelHeader,
    bytes: Vec<u8>,
}

/// A layer, once resident and once with a cache.
struct PagedLayer {
    stages: [StageModel; 2],
    config: ModelConfig,
    layer: u32,
    cache: Arc<ExpertCache>,
    reader: Arc<ExpertReader>,
    disk: Arc<Disk>,
    pageable_bytes: u64,
    /// Of one KV page of the whole layer.
    page_bytes: u64,
    /// The stage with the cache has a clone if it lends its KV pages.
    reservation: Arc<()>,
}

impl PagedLayer {
    /// `None` if `share` has no routed expert. With an odd `seed`, the cache borrows the memory of `LENT_PAGE_COUNT` pages.
    fn new(model: &LastLayer, share: Share, on_disk_fraction: f64, stall_timeout: Duration, seed: u64) -> Option<Self> {
        let (header, isa) = (&model.header, Isa::detect_best());
        let layer = header.config.layer_count as u32 - 1;
        let (key, mut bytes) = (ShardKey::Layer(layer), Vec::new());
        select_share_bytes(header, key, share).filter_reader(&model.bytes[..]).read_to_end(&mut bytes).unwrap();
        let random = Mutex::new(ChaCha8Rng::seed_from_u64(seed));
        let (disk, bytes) =
            (Arc::new(Disk { random, failure_probability: 0.0.into(), gate: ().into() }), Arc::new(bytes));
        let source_disk = disk.clone();
        let open_range: Arc<RangeOpener> =
            Arc::new(move |range| Ok(source_disk.open_bytes(&bytes[range.start as usize..range.end as usize])));
        let profile = build_profile(header).unwrap();
        let pageable_bytes = profile.count_pageable_bytes(layer, share);
        let page_bytes = profile.layers[layer as usize].kv_bytes_per_token * u64::from(PAGE_TOKENS);
        let (reader, on_disk_bytes) =
            (ExpertReader::new(4, stall_timeout, || {}), pageable_bytes as f64 * on_disk_fraction);
        let source = ExpertSource {
            open_range: open_range.clone(),
            reader: reader.clone(),
            on_disk_bytes: on_disk_bytes as u64,
        };
        let paged = load_pinned_weights(header, (key, share), isa, &*open_range, source).unwrap();
        let cache = paged.get_expert_cache()?.clone();
        let (resident, reservation) =
            (load_shard(header, key, share, isa, &mut &model.bytes[..]).unwrap(), Arc::new(()));
        let lender = (seed % 2 == 1).then(|| reservation.clone() as Arc<dyn Send + Sync>);
        let stages = [(resident, None), (paged, lender)].map(|(shard, lender)| {
            let page_count = if lender.is_some() { LENT_PAGE_COUNT } else { 1 };
            StageModel::with_kv_loan(header, layer..layer + 1, share, vec![Arc::new(shard)], page_count, lender)
                .unwrap()
        });
        Some(Self {
            stages,
            config: header.config.clone(),
            layer,
            cache,
            reader,
            disk,
            pageable_bytes,
            page_bytes,
            reservation,
        })
    }

    fn draw_segment(&self, random: &mut ChaCha8Rng, row_count: usize) -> OwnedSegment {
        let mut activations = vec![0.0; row_count * self.config.get_row_width()];
        for row in activations.chunks_exact_mut(self.config.get_row_width()) {
            row[..self.config.get_residual_width()].fill_with(|| random.random_range(-4.0..4.0));
        }
        create_segment(activations)
    }

    /// The packed sums of the feed-forward block in one of `stages`.
    fn compute_sums(&mut self, index: usize, pool: &mut ComputePool, input: &[f32]) -> Result<Vec<u8>, EngineError> {
        let mut owned = create_segment(input.to_vec());
        let (segment, sums) = owned.borrow_parts();
        self.stages[index].compute_terms(pool, self.layer, Block::FeedForward, &mut [segment], &mut [sums])?;
        Ok(pack_sums(&owned.sums))
    }

    fn run_rows(&mut self, random: &mut ChaCha8Rng, row_count: usize) -> Result<(), EngineError> {
        let (input, pool) = (self.draw_segment(random, row_count).activations, &mut create_pool());
        assert!(self.compute_sums(1, pool, &input)? == self.compute_sums(0, pool, &input).unwrap());
        Ok(())
    }

    fn wait_until_full(&self) -> ExpertCacheStatus {
        wait_until(|| self.cache.get_status().resident_bytes == self.cache.get_status().capacity_bytes);
        self.cache.get_status()
    }
}

fn create_segment(activations: Vec<f32>) -> OwnedSegment {
    let (start_position, state, sums) = Default::default();
    OwnedSegment { activations, start_position, page_table: vec![0; 8], state, sums }
}

fn pack_sums(sums: &TermSums) -> Vec<u8> {
    let mut bytes = Vec::new();
    sums.pack_rows(0..sums.get_row_count(), &mut bytes);
    bytes
}

fn wait_until(mut is_done: impl FnMut() -> bool) {
    let start_time = Instant::now();
    while !is_done() {
        assert!(start_time.elapsed() < TIMEOUT);
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// With `expert_type`, the experts have that type and arbitrary contents.
fn open_model(architecture: &str, expert_type: Option<TensorType>) -> LastLayer {
    let small = SyntheticSpec::build_small(architecture);
    let expert_count = if small.expert_count > 0 { 32 } else { 0 };
    let feed_forward_size = 3 * expert_type.map_or(0, TensorType::get_block_columns).max(64);
    let model = SyntheticSpec { expert_count, hidden_size: 256, feed_forward_size, ..small }.open_model().unwrap();
    let (mut header, mut bytes) = (model.get_header().clone(), Vec::new());
    let key = ShardKey::Layer(header.config.layer_count as u32 - 1);
    let (mut reader, mut generator) = (model.open_shard(key), SampleGenerator::new(0));
    for info in header.shards.get_mut(&key).unwrap() {
        let mut content = vec![0; info.byte_count as usize];
        reader.read_exact(&mut content).unwrap();
        if let Some(tensor_type) = expert_type.filter(|_| info.name.ends_with("_exps.weight")) {
            let shape = MatrixShape::new(tensor_type, info.shape[1] * info.shape[2], info.shape[0]).unwrap();
            content = generator.generate_source_rows(&shape);
            (info.tensor_type, info.byte_count) = (tensor_type, content.len() as u64);
        }
        bytes.extend(content);
    }
    LastLayer { header, bytes }
}

/// Runs foreground batches beside a background one, while the cache is resized or returns KV memory, and reads fail. Returns the misses and
/// the failed batches.
fn assert_cache_is_exact(model: &LastLayer, seed: u64) -> (u64, u32) {
    let (random, mut failure_count) = (&mut ChaCha8Rng::seed_from_u64(seed), 0);
    let weights = Vec::from_iter((0..seed % 3 + 1).map(|_| random.random_range(0.2..1.0)));
    let share = *Share::divide_whole(&weights).choose(random).unwrap();
    let draw_fraction = |random: &mut ChaCha8Rng| *[0.0, 0.1, 0.3, 0.7, 1.0].choose(random).unwrap();
    let Some(mut layer) = PagedLayer::new(model, share, draw_fraction(random), TIMEOUT, seed) else { return (0, 0) };
    let (mut pools, expected_pool) = (create_varied_pools(), &mut create_pool());
    let mut unwritten_count = if seed % 2 == 1 { LENT_PAGE_COUNT } else { 0 };
    for step in 0..12 {
        let (pool, case) = (pools.choose_mut(random).unwrap(), format!("seed {seed}, step {step}"));
        let has_faults = step % 4 == 1;
        *layer.disk.failure_probability.lock() = if has_faults { 0.1 } else { 0.0 };
        let row_count = random.random_range(1..100);
        let background = layer.draw_segment(random, row_count);
        let expected_background = layer.compute_sums(0, expected_pool, &background.activations).unwrap();
        layer.stages[1].start_background_terms(pool, layer.layer, Block::FeedForward, vec![background]).unwrap();
        let (on_disk_bytes, guard) = ((layer.pageable_bytes as f64 * draw_fraction(random)) as u64, Arc::new(()));
        let mut results = Vec::new();
        for batch_index in 0..4 {
            pool.run_background_tasks(Duration::from_micros(random.random_range(0..300)));
            pool.reserve_threads(random.random_range(1..8));
            let row_count = *[1, 1, 3, INTERLEAVED_ROWS].choose(random).unwrap();
            let input = layer.draw_segment(random, row_count).activations;
            results.push((layer.compute_sums(1, pool, &input), layer.compute_sums(0, expected_pool, &input).unwrap()));
            if batch_index == 1 {
                layer.cache.resize_memory(on_disk_bytes, guard.clone());
            } else if batch_index == 2 && unwritten_count > 0 {
                unwritten_count = unwritten_count.saturating_sub(random.random_range(1..12));
                layer.stages[1].access_page(LENT_PAGE_COUNT - 1 - unwritten_count, PageAccess::Clear).unwrap();
                layer.stages[1].finish_reclaims(pool);
            }
        }
        pool.finish_background_passes();
        let segments = layer.stages[1].poll_background_layer().unwrap();
        results.push((segments.map(|segments| pack_sums(&segments[0].sums)), expected_background));
        for (actual, expected) in results {
            match actual {
                Ok(actual) => assert!(actual == expected, "{case}"),
                Err(EngineError::ShardRead { .. }) if has_faults => failure_count += 1,
                Err(error) => panic!("{case}: {error}"),
            }
        }
        assert_eq!(Arc::strong_count(&guard), 1, "{case}");
        let (status, unused_bytes) = (layer.cache.get_status(), u64::from(unwritten_count) * layer.page_bytes);
        assert!(status.capacity_bytes + on_disk_bytes <= status.total_bytes + unused_bytes, "{case}: {status:?}");
        if has_faults {
            *layer.disk.failure_probability.lock() = 0.0;
            wait_until(|| {
                layer.cache.clear_failure();
                let status = layer.cache.get_status();
                status.resident_bytes == status.capacity_bytes
            });
            layer.cache.clear_failure();
        }
    }
    (layer.cache.get_status().miss_count, failure_count)
}

#[test]
fn caches_of_every_architecture_and_share_are_exact_or_fail() {
    let (mut miss_count, mut failure_count) = (0, 0);
    for (index, architecture) in (0..).zip(ARCHITECTURES) {
        let model = open_model(architecture, None);
        for (misses, failures) in (0..3).map(|seed| assert_cache_is_exact(&model, 3 * index + seed)) {
            (miss_count, failure_count) = (miss_count + misses, failure_count + failures);
        }
    }
    assert!(miss_count > 1000 && failure_count > 20, "{miss_count} misses, {failure_count} failures");
}

#[test]
fn caches_of_every_tensor_type_are_exact_or_fail() {
    for (seed, &tensor_type) in (100..).zip(TensorType::ALL.iter()) {
        assert!(assert_cache_is_exact(&open_model("qwen3moe", Some(tensor_type)), seed).0 > 0, "{tensor_type}");
    }
}

#[test]
fn prompt_reads_each_missing_expert_once_and_keeps_the_most_used() {
    let mut layer = PagedLayer::new(&open_model("qwen3moe", None), Share::WHOLE, 0.5, TIMEOUT, 0).unwrap();
    let run_frequent_rows = |layer: &mut PagedLayer| {
        (0..3).for_each(|seed| layer.run_rows(&mut ChaCha8Rng::seed_from_u64(seed), 1).unwrap());
    };
    (0..10).for_each(|_| run_frequent_rows(&mut layer));
    let before = layer.wait_until_full();
    layer.run_rows(&mut ChaCha8Rng::seed_from_u64(9), 250).unwrap();
    let after = layer.wait_until_full();
    assert_eq!(after.hit_count + after.miss_count - before.hit_count - before.miss_count, 32);
    assert_eq!(after.read_bytes - before.read_bytes, before.total_bytes - before.capacity_bytes);
    run_frequent_rows(&mut layer);
    assert_eq!(layer.cache.get_status().miss_count, after.miss_count);
}

#[test]
fn cache_with_room_for_all_experts_fills_without_a_pass_and_reads_each_once() {
    let mut layer = PagedLayer::new(&open_model("qwen3moe", None), Share::WHOLE, 0.0, TIMEOUT, 0).unwrap();
    layer.wait_until_full();
    layer.run_rows(&mut ChaCha8Rng::seed_from_u64(0), 100).unwrap();
    let status = layer.cache.get_status();
    assert_eq!((status.resident_bytes, status.read_bytes), (status.total_bytes, status.total_bytes));
    assert_eq!(status.miss_count, 0);
}

#[test]
fn stalled_disk_fails_the_pass_and_holds_no_memory() {
    let (model, random) = (open_model("qwen3moe", None), &mut ChaCha8Rng::seed_from_u64(0));
    let mut layer = PagedLayer::new(&model, Share::WHOLE, 1.0, Duration::from_secs(1), 0).unwrap();
    let disk = layer.disk.clone();
    let _gate = disk.gate.write();
    let error = layer.run_rows(random, 50).unwrap_err();
    assert!(error.to_string().contains("the disk has delivered no expert for 1 s"), "{error}");
    assert!(layer.cache.get_failure().is_some());
    let cache = Arc::downgrade(&layer.cache);
    drop(layer);
    wait_until(|| cache.strong_count() == 0);
}

#[test]
fn borrowed_memory_returns_while_the_disk_is_stalled_and_before_the_reservation_ends() {
    let (model, random) = (open_model("qwen3moe", None), &mut ChaCha8Rng::seed_from_u64(0));
    for is_stage_dropped in [false, true] {
        let mut layer = PagedLayer::new(&model, Share::WHOLE, 1.0, TIMEOUT, 1).unwrap();
        let (disk, cache, on_disk_bytes) = (layer.disk.clone(), layer.cache.clone(), layer.pageable_bytes / 2);
        layer.wait_until_full();
        let gate = disk.gate.write();
        // The further slots start to load.
        cache.resize_memory(on_disk_bytes, ());
        std::thread::sleep(Duration::from_millis(50));
        let count_missing_bytes = || cache.get_status().total_bytes - cache.get_status().capacity_bytes;
        assert!(count_missing_bytes() < on_disk_bytes - layer.page_bytes * u64::from(LENT_PAGE_COUNT / 2));
        if is_stage_dropped {
            drop(layer.stages);
            assert!(count_missing_bytes() >= on_disk_bytes && Arc::strong_count(&layer.reservation) == 1);
            continue;
        }
        layer.stages[1].access_page(LENT_PAGE_COUNT - 1, PageAccess::Clear).unwrap();
        assert!(count_missing_bytes() >= on_disk_bytes);
        drop(gate);
        layer.wait_until_full();
        layer.run_rows(random, 100).unwrap();
    }
}

#[test]
fn paused_fill_reads_only_what_a_pass_needs_and_then_continues() {
    let mut layer = PagedLayer::new(&open_model("qwen3moe", None), Share::WHOLE, 1.0, TIMEOUT, 0).unwrap();
    let (before, pause) = (layer.wait_until_full(), layer.reader.pause_fills());
    layer.cache.resize_memory(0, ());
    layer.run_rows(&mut ChaCha8Rng::seed_from_u64(0), 2).unwrap();
    let status = layer.cache.get_status();
    assert!(status.miss_count > 0);
    assert_eq!(status.read_bytes - before.read_bytes, status.miss_count * status.total_bytes / 32);
    drop(pause);
    assert_eq!(layer.wait_until_full().resident_bytes, status.total_bytes);
}
