//! Memory bandwidth and peak arithmetic rate of each wired host, measured without the product's kernels.

use crate::{CoreList, Testbed};
use anyhow::{Result, ensure};
use layerpool_fleet::Fleet;
use layerpool_platform::HugePageBuffer;
use serde::Serialize;
use std::hint::black_box;
use std::sync::Barrier;
use std::time::Instant;

/// For each thread. Well beyond its share of any cache.
const BUFFER_BYTES: usize = 256 << 20;
/// Sequential streams of one thread. The number that keeps the most cache misses in flight depends on the CPU.
const STREAM_COUNTS: [usize; 4] = [1, 2, 4, 8];
const CACHE_LINE_BYTES: usize = 64;
/// The best repetition counts, since interference only slows a measurement.
const REPETITION_COUNT: usize = 2 * STREAM_COUNTS.len();
#[cfg(target_arch = "x86_64")]
const ARITHMETIC_ITERATIONS: u64 = 4_000_000;
#[cfg(target_arch = "x86_64")]
const ACCUMULATOR_COUNT: usize = 12;

#[derive(Clone, Debug, Serialize)]
pub struct HostLimits {
    pub host_index: usize,
    pub read_bytes_per_second: f64,
    /// Multiplications plus additions of 8-bit integers. Infinite where no measurement is implemented.
    pub operations_per_second: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct HardwareLimits {
    pub hosts: Vec<HostLimits>,
    /// All wired hosts at once, since they share this machine's memory bus.
    pub total_read_bytes_per_second: f64,
}

impl HardwareLimits {
    pub fn measure_hosts(testbed: &Testbed) -> Result<Self> {
        let (wired_indices, all_cores) = (testbed.list_wired_hosts(), testbed.merge_wired_cores());
        ensure!(!wired_indices.is_empty(), "the roofline needs a fleet with wired machines");
        let thread_count = all_cores.get_indices().len();
        // Huge pages, as the weights have. Writing gives every page its own memory.
        let create_buffer = |_| {
            let mut buffer = HugePageBuffer::allocate_bytes(BUFFER_BYTES)?;
            buffer.fill(1);
            anyhow::Ok(buffer)
        };
        let buffers = (0..thread_count).map(create_buffer).collect::<Result<Vec<_>>>()?;
        let read_own_buffer = |thread_index: usize, repetition: usize| {
            read_buffer(&buffers[thread_index], STREAM_COUNTS[repetition % STREAM_COUNTS.len()])
        };
        let mut hosts = Vec::new();
        for host_index in wired_indices {
            let cores = testbed.get_cores(host_index);
            let thread_count = cores.get_indices().len().min(testbed.fleet.machines[host_index].core_count as usize);
            hosts.push(HostLimits {
                host_index,
                read_bytes_per_second: measure_rate(cores, thread_count, read_own_buffer)?,
                operations_per_second: measure_rate(cores, thread_count, |_, _| run_integer_dot_products())?,
            });
        }
        Ok(Self { hosts, total_read_bytes_per_second: measure_rate(&all_cores, thread_count, read_own_buffer)? })
    }

    pub fn describe_hosts(&self, fleet: &Fleet) -> String {
        let describe_host = |host: &HostLimits| {
            let (read_rate, operation_rate) = (host.read_bytes_per_second / 1e9, host.operations_per_second / 1e9);
            format!("{}: {read_rate:.0} GB/s, {operation_rate:.0} GOP/s\n", fleet.machines[host.host_index].name)
        };
        let hosts: String = self.hosts.iter().map(describe_host).collect();
        format!("{hosts}all wired hosts at once: {:.0} GB/s\n", self.total_read_bytes_per_second / 1e9)
    }
}

/// Runs `work(thread index, repetition)` on `thread_count` threads at once, and returns the sum of its results per second.
fn measure_rate(cores: &CoreList, thread_count: usize, work: impl Fn(usize, usize) -> f64 + Sync) -> Result<f64> {
    let barrier = Barrier::new(thread_count);
    let run_thread = |thread_index: usize| {
        let pinning = cores.select_core(thread_index).pin_current_thread();
        let time_repetition = |repetition| {
            barrier.wait();
            let start = Instant::now();
            let amount = work(thread_index, repetition);
            barrier.wait();
            amount * thread_count as f64 / start.elapsed().as_secs_f64()
        };
        let best_rate = (0..REPETITION_COUNT).map(time_repetition).fold(0.0, f64::max);
        pinning.map(|()| best_rate)
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|index| scope.spawn(move || run_thread(index))).collect();
        // A thread that left the first barrier late overestimates, so the lowest report counts.
        threads.into_iter().try_fold(f64::INFINITY, |rate, thread| Ok(rate.min(thread.join().expect("no panic")?)))
    })
}

/// Loads one byte of every cache line, which moves the whole line from memory. Returns the bytes moved.
fn read_buffer(buffer: &[u8], stream_count: usize) -> f64 {
    let stream_length = buffer.len() / stream_count;
    let mut checksum = 0;
    for offset in (0..stream_length).step_by(CACHE_LINE_BYTES) {
        for stream_index in 0..stream_count {
            checksum ^= buffer[stream_index * stream_length + offset];
        }
    }
    black_box(checksum);
    buffer.len() as f64
}

/// Runs the widest 8-bit dot product that the CPU has, from registers. Returns the operations done.
fn run_integer_dot_products() -> f64 {
    #[cfg(target_arch = "x86_64")]
    {
        let instruction_count = (ARITHMETIC_ITERATIONS * ACCUMULATOR_COUNT as u64) as f64;
        if is_x86_feature_detected!("avx512vnni") {
            // SAFETY: the CPU supports AVX-512 VNNI, as checked above.
            unsafe { run_avx512_dot_products() };
            return instruction_count * 128.0;
        }
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the CPU supports AVX2, as checked above.
            unsafe { run_avx2_dot_products() };
            return instruction_count * 64.0;
        }
    }
    f64::INFINITY
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f,avx512vnni")]
fn run_avx512_dot_products() {
    use std::arch::x86_64::{_mm512_dpbusd_epi32, _mm512_set1_epi8};
    let operand = black_box(_mm512_set1_epi8(3));
    let mut sums = black_box([operand; ACCUMULATOR_COUNT]);
    for _ in 0..ARITHMETIC_ITERATIONS {
        for sum in &mut sums {
            *sum = _mm512_dpbusd_epi32(*sum, *sum, operand);
        }
    }
    black_box(sums);
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
fn run_avx2_dot_products() {
    use std::arch::x86_64::{_mm256_add_epi32, _mm256_madd_epi16, _mm256_maddubs_epi16, _mm256_set1_epi8};
    let operand = black_box(_mm256_set1_epi8(3));
    let mut sums = black_box([operand; ACCUMULATOR_COUNT]);
    for _ in 0..ARITHMETIC_ITERATIONS {
        for sum in &mut sums {
            *sum = _mm256_add_epi32(*sum, _mm256_madd_epi16(_mm256_maddubs_epi16(*sum, operand), operand));
        }
    }
    black_box(sums);
}
