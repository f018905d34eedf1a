//! Times layers whose experts are partly on disk, beside the limit that the disk and resident layers set. See
//! `journal/expert-cache.md`.

use anyhow::{Context, Result};
use clap::Parser;
use layerpool_engine::{
    ComputePool, ExpertReader, ExpertSource, Isa, LoadedShard, Segment, StageModel, build_profile, load_pinned_weights,
    load_shard, select_share_bytes,
};
use layerpool_hub::{ModelCache, ModelSource, open_model};
use layerpool_model::ModelFile;
use layerpool_store::Store;
use layerpool_tokenizer::Tokenizer;
use layerpool_types::{ExpertCacheStatus, PAGE_TOKENS, ShardKey, ShardSource, Share};
use rand::Rng;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A session starts again after this many positions.
const CONTEXT_TOKENS: usize = 512;

#[derive(Parser)]
struct Options {
    /// A GGUF file of a mixture of experts, or hf:OWNER/REPO[:QUANT].
    #[arg(long)]
    model: ModelSource,
    /// Runs only the first layers.
    #[arg(long)]
    layers: Option<u32>,
    /// The sessions read this text. By default they read random tokens.
    #[arg(long)]
    text: Option<PathBuf>,
    #[arg(long, default_value_t = 4)]
    threads: usize,
    #[arg(long, default_value_t = 16)]
    read_threads: usize,
    /// Percentages of the layers' bytes that get no memory.
    #[arg(long, value_delimiter = ',', default_value = "10,25", num_args = 0..)]
    short: Vec<u64>,
    /// Each batch as SESSIONSxROWS.
    #[arg(long, value_delimiter = ',', default_value = "1x1,6x1,1x256", value_parser = parse_batch)]
    batches: Vec<(usize, usize)>,
    /// Seconds for each case, after a quarter as many to warm the caches.
    #[arg(long, default_value_t = 8.0)]
    seconds: f64,
    /// Also loads the layers without a cache, and alternates between both copies.
    #[arg(long)]
    compare_uncached: bool,
}

fn parse_batch(text: &str) -> Result<(usize, usize)> {
    let (session_count, row_count) = text.split_once('x').context("expected SESSIONSxROWS")?;
    Ok((session_count.parse()?, row_count.parse()?))
}

struct Workload {
    pool: ComputePool,
    tokens: Vec<u32>,
    /// The tokens that each session has read.
    token_count: usize,
}

impl Workload {
    /// Returns the seconds of one batch in all layers.
    fn run_batch(&mut self, stage: &mut StageModel, (session_count, row_count): (usize, usize)) -> Result<f64> {
        let (first_token, page_count) =
            (self.token_count.next_multiple_of(row_count), CONTEXT_TOKENS / PAGE_TOKENS as usize);
        self.token_count = first_token + row_count;
        let tokens = (0..session_count).flat_map(|session| {
            self.tokens.iter().cycle().skip(session * self.tokens.len() / session_count + first_token).take(row_count)
        });
        let mut activations = vec![0.0; session_count * row_count * stage.get_row_width()];
        stage.embed_tokens(&Vec::from_iter(tokens.copied()), &mut activations)?;
        let (pages, start_position) =
            (Vec::from_iter(0..(session_count * page_count) as u32), (first_token % CONTEXT_TOKENS) as u32);
        let parts = activations.chunks_mut(row_count * stage.get_row_width()).zip(pages.chunks(page_count));
        let mut segments = Vec::from_iter(parts.map(|(activations, page_table)| Segment {
            activations,
            start_position,
            page_table,
            state: Default::default(),
        }));
        let start_time = Instant::now();
        stage.run_layers(&mut self.pool, stage.get_layer_range(), &mut segments)?;
        Ok(start_time.elapsed().as_secs_f64())
    }

    /// Returns the number of batches, and their mean seconds.
    fn repeat_batch(&mut self, stage: &mut StageModel, batch: (usize, usize), seconds: f64) -> Result<(f64, f64)> {
        let (mut batch_count, mut total_seconds) = (0.0, 0.0);
        while total_seconds < seconds {
            (batch_count, total_seconds) = (batch_count + 1.0, total_seconds + self.run_batch(stage, batch)?);
        }
        Ok((batch_count, total_seconds / batch_count))
    }
}

/// In bytes per second, of reads that are neither verified nor packed.
fn measure_disk_rate(model: &ModelFile, layer_count: u32, thread_count: usize) -> f64 {
    const READ_BYTES: usize = 512 << 10;
    let start_time = Instant::now();
    let count_reads = || {
        let (mut buffer, random) = (vec![0; READ_BYTES], &mut rand::rng());
        let read_next = |_: &u32| {
            let key = ShardKey::Layer(random.random_range(0..layer_count));
            let offset = random.random_range(0..model.get_header().count_shard_bytes(key) - READ_BYTES as u64);
            model.read_uncached_at(key, offset, &mut buffer).expect("the model's file is readable");
            start_time.elapsed() < Duration::from_secs(1)
        };
        (0..).take_while(read_next).count() + 1
    };
    let read_count: usize = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..thread_count).map(|_| scope.spawn(count_reads)));
        threads.into_iter().map(|thread| thread.join().expect("a thread has panicked")).sum()
    });
    (read_count * READ_BYTES) as f64 / start_time.elapsed().as_secs_f64()
}

fn sum_statuses(shards: &[Arc<LoadedShard>]) -> ExpertCacheStatus {
    shards.iter().filter_map(|shard| Some(shard.get_expert_cache()?.get_status())).sum()
}

fn main() -> Result<()> {
    let (options, isa, directory) = (Options::parse(), Isa::detect_best(), tempfile::tempdir()?);
    let cache = ModelCache::new(std::env::temp_dir().join("layerpool-benchmark"));
    let model = Arc::new(open_model(&options.model, &cache, &|_| {})?);
    let (header, manifest) = (model.get_header(), Arc::new(model.compute_manifest(&|_| {})?));
    let (profile, layer_count) = (build_profile(header)?, options.layers.unwrap_or(header.config.layer_count as u32));
    let store = Store::open_directory(directory.path(), u64::MAX)?;
    let _source = store.add_source(manifest.clone(), &header.shards.keys().copied().collect(), model.clone())?;
    let measure_rate = || measure_disk_rate(&model, layer_count, options.read_threads);
    println!("The disk reads {:.2} GB/s.", measure_rate() / 1e9);

    let (reader, start_time) =
        (ExpertReader::new(options.read_threads, Duration::from_secs(20), || {}), Instant::now());
    let keys = Vec::from_iter([ShardKey::Embedding].into_iter().chain((0..layer_count).map(ShardKey::Layer)));
    let load_pinned = |&key: &ShardKey| {
        let part = (Share::WHOLE, select_share_bytes(header, key, Share::WHOLE));
        let ranges = store.open_share_ranges(manifest.compute_hash(), key, part)?;
        let open_range = Arc::new(move |range| ranges.open_range(range));
        let source = ExpertSource { open_range: open_range.clone(), reader: reader.clone(), on_disk_bytes: 0 };
        anyhow::Ok(Arc::new(load_pinned_weights(header, (key, Share::WHOLE), isa, &*open_range, source)?))
    };
    let fill_pause = reader.pause_fills();
    let shards = keys.iter().map(load_pinned).collect::<Result<Vec<_>>>()?;
    drop(fill_pause);
    println!("The pinned weights took {:.2} s.", start_time.elapsed().as_secs_f64());
    while sum_statuses(&shards).resident_bytes < sum_statuses(&shards).total_bytes {
        std::thread::sleep(Duration::from_millis(10));
    }
    let (seconds, total_bytes) = (start_time.elapsed().as_secs_f64(), sum_statuses(&shards).total_bytes);
    println!("The caches were full after {seconds:.2} s, at {:.2} GB/s.", total_bytes as f64 / seconds / 1e9);

    let session_count = options.batches.iter().map(|batch| batch.0 as u32).max().unwrap_or(1);
    let page_count = session_count * CONTEXT_TOKENS as u32 / PAGE_TOKENS;
    let create_stage = |shards| StageModel::new(header, 0..layer_count, Share::WHOLE, shards, page_count);
    let tokens = match &options.text {
        Some(path) => Tokenizer::get_shared_instance(&model.get_metadata().vocabulary)?
            .encode_text(&std::fs::read_to_string(path)?),
        None => Vec::from_iter((0..100_000).map(|_| rand::random_range(0..header.config.vocabulary_size as u32))),
    };
    let mut workload =
        Workload { pool: ComputePool::with_lowest_priority(options.threads, isa)?, tokens, token_count: 0 };
    let stage = &mut create_stage(shards.clone())?;
    if options.compare_uncached {
        let load_whole = |&key| load_shard(header, key, Share::WHOLE, isa, &mut model.open_shard(key)).map(Arc::new);
        let uncached_stage = &mut create_stage(keys.iter().map(load_whole).collect::<Result<_, _>>()?)?;
        for &batch in &options.batches {
            let (start_time, mut ratios) = (Instant::now(), Vec::new());
            while start_time.elapsed().as_secs_f64() < options.seconds {
                ratios.push(workload.run_batch(stage, batch)? / workload.run_batch(uncached_stage, batch)?);
            }
            ratios.sort_by(f64::total_cmp);
            println!("{batch:?}: a complete cache takes {:.3} of the time without one.", ratios[ratios.len() / 2]);
        }
    }

    let time_resident = |&batch| Ok(workload.repeat_batch(stage, batch, options.seconds / 4.0)?.1);
    let resident_times = options.batches.iter().map(time_resident).collect::<Result<Vec<_>>>()?;
    println!("short  batch  resident ms  misses  MB read  disk GB/s  limit ms  actual ms  of the limit");
    for &percent in &options.short {
        for ((layer, shard), costs) in (0..).zip(&shards[1..]).zip(&profile.layers) {
            let on_disk_bytes =
                (costs.resident_bytes * percent / 100).min(profile.count_pageable_bytes(layer, Share::WHOLE));
            shard.get_expert_cache().inspect(|cache| cache.resize_memory(on_disk_bytes, ()));
        }
        for (&batch, resident_seconds) in options.batches.iter().zip(&resident_times) {
            workload.repeat_batch(stage, batch, options.seconds / 4.0)?;
            let (earlier_rate, before) = (measure_rate(), sum_statuses(&shards));
            let (batch_count, seconds) = workload.repeat_batch(stage, batch, options.seconds)?;
            let (disk_rate, after) = ((earlier_rate + measure_rate()) / 2.0, sum_statuses(&shards));
            let [hit_count, miss_count, read_bytes] = [
                after.hit_count - before.hit_count,
                after.miss_count - before.miss_count,
                after.read_bytes - before.read_bytes,
            ]
            .map(|total| total as f64 / batch_count);
            let limit_seconds = resident_seconds.max(read_bytes / disk_rate);
            println!(
                "{percent:4}% {:>6} {:12.1} {:6.1}% {:8.1} {:10.2} {:9.1} {:10.1} {:13.2}",
                format!("{}x{}", batch.0, batch.1),
                resident_seconds * 1e3,
                100.0 * miss_count / (hit_count + miss_count),
                read_bytes / 1e6,
                disk_rate / 1e9,
                limit_seconds * 1e3,
                seconds * 1e3,
                seconds / limit_seconds,
            );
        }
    }
    Ok(())
}
