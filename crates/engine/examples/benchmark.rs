//! Times one process on one model: decode, batched decode, prefill and the sampler, beside the two rooflines and
//! the time that `measure_speed` and the profile predict. See `docs/engine.md`.
#![expect(clippy::disallowed_methods, reason = "no result of the engine depends on this file's arithmetic")]

use anyhow::Result;
use clap::Parser;
use layerpool_engine::{
    Block, ComputePool, Isa, Sampler, Segment, StageModel, TermSums, build_profile, load_shard, measure_speed,
};
use layerpool_hub::{ModelCache, ModelSource, open_model};
use layerpool_roofline::{ColdMemory, OperandType, ThreadGroup, run_arithmetic_loop};
use layerpool_types::{ComputeSpeed, ModelProfile, PAGE_TOKENS, SamplingParameters, ShardKey, Share, StateAccess};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::hint::black_box;
use std::time::{Duration, Instant};

/// Of the consecutive batches of a round, the one that ends after this time counts.
const WARM_UP_DURATION: Duration = Duration::from_millis(40);

#[derive(Parser)]
struct Options {
    /// A GGUF file, a safetensors directory, hf:OWNER/REPO[:QUANT] or synthetic:PRESET.
    #[arg(long)]
    model: ModelSource,
    #[arg(long, value_delimiter = ',', default_value = "2,4")]
    threads: Vec<usize>,
    #[arg(long, default_value_t = Isa::detect_best())]
    kernels: Isa,
    /// Numbers of sequences that decode in one batch.
    #[arg(long, value_delimiter = ',', default_value = "1,6")]
    sessions: Vec<usize>,
    /// Numbers of prompt tokens in one batch.
    #[arg(long, value_delimiter = ',', default_value = "256", num_args = 0..)]
    prefill: Vec<usize>,
    /// Numbers of cached positions before the timed ones.
    #[arg(long, value_delimiter = ',', default_value = "64")]
    depth: Vec<usize>,
    /// The number of logits on which the sampler is timed.
    #[arg(long, default_value_t = 151_936)]
    vocabulary: usize,
    /// Seconds for each case.
    #[arg(long, default_value_t = 1.0)]
    seconds: f64,
    /// How long an idle worker spins before it parks.
    #[arg(long)]
    spin_microseconds: Option<u64>,
    /// Runs at a node's priority instead of the normal one.
    #[arg(long)]
    lowest_priority: bool,
    /// Omits the embedding, the output head and the sampler, which would outweigh a model of a few layers.
    #[arg(long)]
    layers_only: bool,
    /// Times the first member of a group of this size, with its packing and unpacking but without a network.
    #[arg(long, default_value_t = 1, requires = "layers_only", value_parser = clap::value_parser!(u16).range(1..=64))]
    members: u16,
}

/// One batch of `session_count` segments of `row_count` rows, each after `depth` cached positions.
struct Case {
    session_count: usize,
    row_count: usize,
    depth: usize,
    has_head: bool,
    member_count: usize,
}

/// The memory that batches reuse.
struct BatchState {
    random: ChaCha8Rng,
    sums: Vec<TermSums>,
    packed: Vec<u8>,
}

impl Case {
    fn count_session_pages(&self) -> usize {
        (self.depth + self.row_count).div_ceil(PAGE_TOKENS as usize)
    }

    /// The expected weight bytes of one pass, if rows select experts uniformly.
    fn count_weight_bytes(&self, profile: &ModelProfile) -> f64 {
        let idle_share = 1.0 - f64::from(profile.active_expert_count) / f64::from(profile.expert_count.max(1));
        let expert_share = 1.0 - idle_share.powi((self.session_count * self.row_count) as i32);
        let shards = profile.layers.iter().chain([&profile.head]);
        shards.map(|shard| shard.shared_read_bytes as f64 + expert_share * shard.expert_bytes as f64).sum()
    }

    fn count_cache_bytes(&self, profile: &ModelProfile) -> f64 {
        profile.layers.iter().map(|layer| layer.count_attention_bytes(self.depth as f64)).sum::<f64>()
            * self.session_count as f64
    }

    fn count_matrix_operations(&self, profile: &ModelProfile) -> f64 {
        let row_operations: u64 = profile.layers.iter().map(|layer| layer.matrix_operations).sum();
        (self.session_count as u64 * (self.row_count as u64 * row_operations + profile.head.matrix_operations)) as f64
    }

    fn count_attention_operations(&self, profile: &ModelProfile) -> f64 {
        let position_count = (self.depth + self.row_count.div_ceil(2)) as f64;
        profile.layers.iter().map(|layer| layer.count_attention_operations(position_count)).sum::<f64>()
            * (self.session_count * self.row_count) as f64
    }

    /// The time of the batch's multiply-adds alone, from one sample of each instruction's rate.
    fn measure_arithmetic_seconds(&self, profile: &ModelProfile, isa: Isa, threads: &ThreadGroup) -> Result<f64> {
        let measure_rate = |operand_type| threads.measure_rate(|| run_arithmetic_loop(isa, operand_type));
        Ok(self.count_matrix_operations(profile) / measure_rate(OperandType::Integer8)?
            + self.count_attention_operations(profile) / measure_rate(OperandType::Integer16)?)
    }

    fn predict_seconds(&self, profile: &ModelProfile, speed: &ComputeSpeed) -> f64 {
        let read_rate = speed.read_bytes_per_second as f64;
        let matrix_seconds = self.count_matrix_operations(profile) / speed.matrix_operations_per_second as f64;
        let attention_seconds = self.count_attention_operations(profile) / speed.attention_operations_per_second as f64;
        matrix_seconds.hypot(self.count_weight_bytes(profile) / read_rate)
            + attention_seconds.max(self.count_cache_bytes(profile) / read_rate)
            + profile.layers.len() as f64 * speed.layer_overhead_nanoseconds as f64 * 1e-9
    }

    /// Runs a layer as a member whose peers contribute the same sums. It unpacks a single row from every peer, and
    /// several rows twice, which is at least what a reduce-scatter and an all-gather need.
    fn run_blocks(
        &self,
        stage: &mut StageModel,
        pool: &mut ComputePool,
        layer: u32,
        segments: &mut [Segment],
        state: &mut BatchState,
    ) -> Result<()> {
        state.sums.resize_with(segments.len(), TermSums::default);
        for block in Block::ALL {
            stage.compute_terms(pool, layer, block, segments, &mut Vec::from_iter(&mut state.sums))?;
            for (segment, sums) in segments.iter_mut().zip(&mut state.sums) {
                state.packed.clear();
                sums.pack_rows(0..self.row_count, &mut state.packed);
                for _ in 0..if self.row_count == 1 { self.member_count - 1 } else { 2 } {
                    sums.add_packed(0..self.row_count, &state.packed)?;
                }
                stage.apply_sums(pool, segment.activations, sums)?;
            }
        }
        Ok(())
    }

    /// Runs one layer per call, as a node does, on new random tokens each time. Returns the seconds taken.
    fn run_batch(&self, stage: &mut StageModel, pool: &mut ComputePool, state: &mut BatchState) -> Result<f64> {
        let (row_width, token_limit) = (stage.get_row_width(), stage.get_vocabulary_size() as u32);
        let tokens: Vec<u32> =
            (0..self.session_count * self.row_count).map(|_| state.random.random_range(0..token_limit)).collect();
        let pages: Vec<u32> = (0..(self.session_count * self.count_session_pages()) as u32).collect();
        let mut activations = vec![0.0; tokens.len() * row_width];
        let embedding_time = Instant::now();
        stage.embed_tokens(&tokens, &mut activations)?;
        let start_time = if self.has_head { embedding_time } else { Instant::now() };
        let mut segments: Vec<Segment> = (activations.chunks_mut(self.row_count * row_width))
            .zip(pages.chunks(self.count_session_pages()))
            .zip(0..)
            .map(|((activations, page_table), state_index)| {
                // A state cannot repeat a position, so each batch also pays for the copy of a snapshot.
                let state = StateAccess { state_index, source_snapshot: Some(0), ..StateAccess::default() };
                Segment { activations, start_position: self.depth as u32, page_table, state }
            })
            .collect();
        for layer in stage.get_layer_range() {
            match self.member_count {
                1 => stage.run_layers(pool, layer..layer + 1, &mut segments)?,
                _ => self.run_blocks(stage, pool, layer, &mut segments, state)?,
            }
        }
        let rows: Vec<&[f32]> =
            segments.iter().map(|segment| &segment.activations[(self.row_count - 1) * row_width..]).collect();
        if self.has_head {
            stage.compute_logits(pool, &rows, |_, logits| _ = black_box(logits))?;
        }
        Ok(start_time.elapsed().as_secs_f64())
    }
}

/// Calls `measure_round` for `seconds` and at least three times, and returns the median of each of its results.
fn measure_medians<const N: usize>(
    seconds: f64,
    mut measure_round: impl FnMut() -> Result<[f64; N]>,
) -> Result<[f64; N]> {
    let (start_time, mut rounds) = (Instant::now(), Vec::new());
    while rounds.len() < 3 || start_time.elapsed().as_secs_f64() < seconds {
        rounds.push(measure_round()?);
    }
    Ok(std::array::from_fn(|index| {
        rounds.sort_by(|left, right| left[index].total_cmp(&right[index]));
        rounds[rounds.len() / 2][index]
    }))
}

fn report_sampler(vocabulary_size: usize, random: &mut ChaCha8Rng) -> Result<()> {
    // The exponential tail of a language model's logits.
    let logits: Vec<f32> = (0..vocabulary_size).map(|_| -1.5 * (1.0 - random.random::<f32>()).ln()).collect();
    let base = SamplingParameters::default();
    print!("sampler, {vocabulary_size} tokens:");
    for (name, parameters) in [
        ("greedy", SamplingParameters { temperature: 0.0, ..base.clone() }),
        ("unfiltered", base.clone()),
        ("top_k 40", SamplingParameters { top_k: 40, ..base.clone() }),
        ("top_p 0.95", SamplingParameters { top_p: 0.95, ..base.clone() }),
        ("20 logprobs", SamplingParameters { top_logprob_count: Some(20), ..base }),
    ] {
        let mut sampler = Sampler::new(parameters, None);
        let [seconds] = measure_medians(0.02, || {
            let start_time = Instant::now();
            black_box(sampler.sample_token(&logits, random.random()));
            Ok([start_time.elapsed().as_secs_f64()])
        })?;
        print!(" {name} {:.0} us;", seconds * 1e6);
    }
    println!();
    Ok(())
}

fn main() -> Result<()> {
    let options = Options::parse();
    let model =
        open_model(&options.model, &ModelCache::new(std::env::temp_dir().join("layerpool-benchmark")), &|_| {})?;
    let (header, member_count) = (model.get_header(), usize::from(options.members));
    let state = &mut BatchState { random: ChaCha8Rng::seed_from_u64(0), sums: Vec::new(), packed: Vec::new() };
    let share = Share::divide_whole(&vec![1.0; member_count])[0];
    let (mut profile, has_head) = (build_profile(header)?, !options.layers_only);
    profile.layers = (0..profile.layers.len() as u32).map(|layer| profile.select_layer_share(layer, share)).collect();
    if !has_head {
        profile.head = Default::default();
    }
    let shapes =
        options.sessions.iter().map(|&count| (count, 1)).chain(options.prefill.iter().map(|&count| (1, count)));
    let cases: Vec<Case> = (options.depth.iter())
        .flat_map(|&depth| {
            shapes.clone().map(move |(session_count, row_count)| Case {
                session_count,
                row_count,
                depth,
                has_head,
                member_count,
            })
        })
        .collect();
    let page_count = cases.iter().map(|case| case.session_count * case.count_session_pages()).max().unwrap_or(1) as u32;
    let keys = header.shards.keys().filter(|&&key| has_head || key != ShardKey::Head);
    let shards =
        keys.map(|&key| load_shard(header, key, share, options.kernels, &mut model.open_shard(key)).map(Into::into));
    let shards = shards.collect::<Result<_, _>>()?;
    let slot_count = options.sessions.iter().max().map_or(1, |&count| count as u32);
    let mut stage =
        StageModel::new(header, 0..profile.layers.len() as u32, share, shards, page_count)?.with_slots(slot_count)?;
    // Every page gets real keys and values.
    let first_page = Case { session_count: 1, row_count: PAGE_TOKENS as usize, depth: 0, has_head, member_count };
    first_page.run_batch(&mut stage, &mut ComputePool::new(options.threads[0], options.kernels)?, state)?;
    (1..page_count).try_for_each(|page| stage.copy_page(0, page))?;
    let cold_memory = ColdMemory::allocate_memory()?;

    // Two new threads may otherwise share a core for a whole sample. macOS cannot pin a thread.
    let cores = core_affinity::get_core_ids().unwrap_or_default();
    let pin_thread = |index| {
        if let Some(&core) = cores.iter().cycle().nth(index) {
            core_affinity::set_for_current(core);
        }
        Ok(())
    };
    for &thread_count in &options.threads {
        let create_pool = if options.lowest_priority { ComputePool::with_lowest_priority } else { ComputePool::new };
        let mut pool = create_pool(thread_count, options.kernels)?;
        if let Some(microseconds) = options.spin_microseconds {
            pool.set_spin_duration(Duration::from_micros(microseconds));
        }
        let threads =
            ThreadGroup { thread_count, sample_duration: Duration::from_millis(10), prepare_thread: &pin_thread };
        let speed = measure_speed(&mut pool, u64::MAX, &[])?.speed;
        println!("{}, {}, {thread_count} threads: {speed:?}", profile.name, options.kernels);
        println!(
            "sessions  rows  depth  tokens/s  us/layer   GB/s  of memory  GOP/s  of arithmetic  predicted/measured time"
        );
        for case in &cases {
            let byte_count = case.count_weight_bytes(&profile) + case.count_cache_bytes(&profile);
            // Other tenants change the limits from second to second, so each round has its own samples of them.
            let [seconds, memory_share, arithmetic_share] = measure_medians(options.seconds, || {
                let memory_seconds = byte_count / cold_memory.measure_bandwidth(&threads)?;
                let arithmetic_seconds = match options.kernels {
                    Isa::Scalar => f64::NAN,
                    isa => case.measure_arithmetic_seconds(&profile, isa, &threads)?,
                };
                // The first batch also wakes the workers.
                let (start_time, mut seconds) = (Instant::now(), f64::NAN);
                while seconds.is_nan() || start_time.elapsed() < WARM_UP_DURATION {
                    seconds = case.run_batch(&mut stage, &mut pool, state)?;
                }
                Ok([seconds, memory_seconds / seconds, arithmetic_seconds / seconds])
            })?;
            println!(
                "{:8} {:5} {:6} {:9.1} {:9.1} {:6.1} {:9.0}% {:6.0} {:13.0}%  {:.2}",
                case.session_count,
                case.row_count,
                case.depth,
                (case.session_count * case.row_count) as f64 / seconds,
                seconds * 1e6 / profile.layers.len() as f64,
                byte_count / seconds / 1e9,
                100.0 * memory_share,
                (case.count_matrix_operations(&profile) + case.count_attention_operations(&profile)) / seconds / 1e9,
                100.0 * arithmetic_share,
                case.predict_seconds(&profile, &speed) / seconds,
            );
        }
    }
    if has_head { report_sampler(options.vocabulary, &mut state.random) } else { Ok(()) }
}
