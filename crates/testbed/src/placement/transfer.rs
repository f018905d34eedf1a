//! Shard transfer against the slower of link and disk, and loading against the disk.

use super::setup::{CABLE, FAST_CABLE, PlacementOptions, START_TIMEOUT};
use crate::Cluster;
use anyhow::{Context, Result, ensure};
use layerpool_platform::HugePageBuffer;
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use parking_lot::Mutex;
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const TARGET_FRACTION: f64 = 0.85;
/// Rates are measured between these fractions of the model, which excludes the start of the process and of the plan.
const MEASURED_FRACTIONS: [f64; 2] = [0.05, 0.9];
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A virtual machine returns freed memory to its host within this time. Waiting gives each read equally new memory.
const MEMORY_RELEASE_DELAY: Duration = Duration::from_secs(10);
/// Each round has a plain read and a load.
const LOAD_ROUND_COUNT: usize = 3;
const DISK_BUFFER_BYTES: usize = 1 << 20;
/// As many as a node transfers or loads at once.
const DISK_STREAM_COUNT: usize = 4;

/// The source has a budget for no layer, so one node fetches the whole model. A restart then loads it from disk,
/// with none of it in the page cache.
pub async fn check_transfer(options: &PlacementOptions) -> Result<()> {
    let model_bytes = options.measure_workload_bytes()?.0;
    let mut worst_fraction = f64::INFINITY;
    let mut report_rate = |description: &str, rate: f64, limit_name: &str, limit: f64| {
        let (megabytes, limit_megabytes, percentage) = (rate / 1e6, limit / 1e6, 100.0 * rate / limit);
        println!(
            "  {description}: {megabytes:.0} MB/s, {percentage:.0}% of the {limit_name} ({limit_megabytes:.0} MB/s)"
        );
        worst_fraction = worst_fraction.min(rate / limit);
    };
    for (link, gigabits_per_second) in [(CABLE, 1.0), (FAST_CABLE, 10.0)] {
        let mut cluster =
            options.prepare_cluster(options.build_fleet(&[("source", 1, 0.0, 4, link), ("node", 1, 1.1, 4, link)])?)?;
        let write_rate = measure_write_rate(&cluster.nodes[1].host_directory, model_bytes)?;
        cluster.start_creator().await?;
        cluster.start_remaining_nodes()?;
        let endpoint = &cluster.nodes[1].endpoint;
        let count_received =
            async || endpoint.fetch_status().await.map_or(0, |status| status.local.shard_bytes_received);
        let transfer_rate = measure_progress_rate(model_bytes, count_received).await?;
        let link_rate = gigabits_per_second * 1e9 / 8.0;
        let (limit_name, limit) = if link_rate <= write_rate { ("link", link_rate) } else { ("disk", write_rate) };
        report_rate(&format!("transfer at {gigabits_per_second} Gbit/s"), transfer_rate, limit_name, limit);
        cluster.wait_until_serving(START_TIMEOUT).await?;
        if link == FAST_CABLE {
            for _ in 0..LOAD_ROUND_COUNT {
                let (load_rate, read_rate) = measure_cold_load(&mut cluster, model_bytes).await?;
                report_rate("load with a cold page cache", load_rate, "plain read", read_rate);
            }
        }
    }
    ensure!(worst_fraction >= TARGET_FRACTION, "the worst fraction is {worst_fraction:.2}, expected {TARGET_FRACTION}");
    Ok(())
}

/// Restarts the second node. Returns the bytes per second of its load, and of a plain read of the same files.
async fn measure_cold_load(cluster: &mut Cluster, model_bytes: u64) -> Result<(f64, f64)> {
    cluster.nodes[1].kill_process();
    cluster.wait_for_status("the chain breaks", START_TIMEOUT, |status| status.state != "serving").await?;
    let node = &mut cluster.nodes[1];
    let entries = std::fs::read_dir(node.data_directory.join("shards/shards"))?;
    let paths = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    evict_from_page_cache(&paths).await?;
    // Into new memory, as any load must. On a virtual machine its first use can be slower than the disk.
    let buffers = Mutex::new(Vec::new());
    let read_rate = measure_disk_rate(&paths, |path| {
        let mut file = File::open(path)?;
        let byte_count = file.metadata()?.len();
        let mut buffer = HugePageBuffer::allocate_bytes(byte_count as usize)?;
        file.read_exact(&mut buffer)?;
        buffers.lock().push(buffer);
        Ok(byte_count)
    })?;
    drop(buffers);
    evict_from_page_cache(&paths).await?;
    node.start_process()?;
    let statistics_path = format!("/proc/{}/io", node.get_process()?.get_id());
    let count_read_bytes = async || {
        let statistics = std::fs::read_to_string(&statistics_path).unwrap_or_default();
        statistics.lines().find_map(|line| line.strip_prefix("rchar: ")?.parse().ok()).unwrap_or(0)
    };
    let load_rate = measure_progress_rate(model_bytes, count_read_bytes).await?;
    cluster.wait_until_serving(START_TIMEOUT).await?;
    Ok((load_rate, read_rate))
}

/// The bytes per second at which `count_bytes` passes through `MEASURED_FRACTIONS` of `total_bytes`.
async fn measure_progress_rate(total_bytes: u64, count_bytes: impl AsyncFn() -> u64) -> Result<f64> {
    let deadline = Instant::now() + START_TIMEOUT;
    let mut samples = Vec::new();
    for fraction in MEASURED_FRACTIONS {
        let mut byte_count = 0.0;
        while byte_count < fraction * total_bytes as f64 {
            ensure!(Instant::now() < deadline, "{byte_count} of {total_bytes} bytes after {START_TIMEOUT:?}");
            tokio::time::sleep(POLL_INTERVAL).await;
            byte_count = count_bytes().await as f64;
        }
        samples.push((Instant::now(), byte_count));
    }
    Ok((samples[1].1 - samples[0].1) / (samples[1].0 - samples[0].0).as_secs_f64())
}

/// The bytes per second of writing and syncing about `byte_count` bytes in `directory`.
fn measure_write_rate(directory: &Path, byte_count: u64) -> Result<f64> {
    let temporary_directory = tempfile::tempdir_in(directory)?;
    let paths: Vec<_> =
        (0..DISK_STREAM_COUNT).map(|index| temporary_directory.path().join(index.to_string())).collect();
    let buffer = vec![1; DISK_BUFFER_BYTES];
    let buffer_count = byte_count.div_ceil((DISK_STREAM_COUNT * DISK_BUFFER_BYTES) as u64);
    measure_disk_rate(&paths, |path| {
        let mut file = File::create(path)?;
        (0..buffer_count).try_for_each(|_| file.write_all(&buffer))?;
        file.sync_data().map(|()| buffer_count * DISK_BUFFER_BYTES as u64)
    })
}

/// Divides `paths` among `DISK_STREAM_COUNT` threads. `transfer_file` returns the bytes that it moved.
fn measure_disk_rate(paths: &[PathBuf], transfer_file: impl Fn(&Path) -> io::Result<u64> + Sync) -> Result<f64> {
    let transfer_share = |first_index| -> io::Result<u64> {
        paths.iter().skip(first_index).step_by(DISK_STREAM_COUNT).map(|path| transfer_file(path)).sum()
    };
    let start_time = Instant::now();
    let byte_count = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..DISK_STREAM_COUNT).map(|index| scope.spawn(move || transfer_share(index))).collect();
        threads.into_iter().map(|thread| thread.join().expect("no panic")).sum::<io::Result<u64>>()
    });
    Ok(byte_count.context("cannot time the disk")? as f64 / start_time.elapsed().as_secs_f64())
}

async fn evict_from_page_cache(paths: &[PathBuf]) -> Result<()> {
    for path in paths {
        posix_fadvise(File::open(path)?, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
    }
    tokio::time::sleep(MEMORY_RELEASE_DELAY).await;
    Ok(())
}
