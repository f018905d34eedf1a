//! Measures how fast this node could read experts from its disk.

use layerpool_platform::{UNCACHED_ALIGNMENT_BYTES, UncachedFile, align_buffer};
use rand::RngCore;
use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
    time::Instant,
};

/// Replaces the measurement, in bytes per second. With zero, the node keeps no experts on disk.
const RATE_VARIABLE: &str = "LAYERPOOL_DISK_READ_RATE";

/// The file has this fraction of the memory budget, within `FILE_BYTES`, since a small budget has small experts.
const BUDGET_DIVISOR: u64 = 256;
const FILE_BYTES: [u64; 2] = [256 << 10, 64 << 20];
const THREAD_COUNT: usize = 8;
const MAX_READ_BYTES: usize = 512 << 10;
const ROUND_COUNT: usize = 3;

/// The value of `NodeFacts::disk_read_bytes_per_second`. `None` if `directory` has no room for the test file. Blocks.
pub fn measure_disk_rate(directory: &Path, budget_bytes: u64) -> Option<u64> {
    if let Some(rate) = std::env::var(RATE_VARIABLE).ok().and_then(|text| text.parse().ok()) {
        return Some(rate).filter(|&rate| rate > 0);
    }
    let (path, file_bytes) =
        (directory.join("disk-speed.tmp"), (budget_bytes / BUDGET_DIVISOR).clamp(FILE_BYTES[0], FILE_BYTES[1]));
    let result = time_reads(&path, file_bytes as usize);
    _ = fs::remove_file(path);
    result.inspect_err(|error| tracing::debug!(%error, "cannot measure the disk")).ok()
}

/// Returns the median rate.
fn time_reads(path: &Path, file_bytes: usize) -> io::Result<u64> {
    let read_bytes = (file_bytes / THREAD_COUNT).min(MAX_READ_BYTES).next_multiple_of(UNCACHED_ALIGNMENT_BYTES);
    let (read_count, mut file, mut bytes) = (file_bytes / read_bytes, File::create(path)?, vec![0; read_bytes]);
    for _ in 0..read_count {
        // A file system may compress or deduplicate other contents.
        rand::rng().fill_bytes(&mut bytes);
        file.write_all(&bytes)?;
    }
    file.sync_data()?;
    drop(file);
    let read_part = |thread_index: usize| {
        let (file, mut memory) = (UncachedFile::open_path(path)?, Vec::new());
        let mut offsets = (thread_index..read_count).step_by(THREAD_COUNT).map(|index| (index * read_bytes) as u64);
        offsets.try_for_each(|offset| file.read_exact_at(offset, align_buffer(&mut memory, read_bytes)))
    };
    let mut rates = [0; ROUND_COUNT];
    for rate in &mut rates {
        let start_time = Instant::now();
        std::thread::scope(|scope| {
            let start_thread = |index| std::thread::Builder::new().spawn_scoped(scope, move || read_part(index));
            let threads = (0..THREAD_COUNT).map(start_thread).collect::<io::Result<Vec<_>>>()?;
            threads.into_iter().try_for_each(|thread| thread.join().expect("a read does not panic"))
        })?;
        *rate = ((read_count * read_bytes) as f64 / start_time.elapsed().as_secs_f64()) as u64;
    }
    rates.sort_unstable();
    Ok(rates[ROUND_COUNT / 2])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn measurement_leaves_no_file_and_fails_without_a_directory() {
        let directory = tempfile::tempdir().unwrap();
        assert!(measure_disk_rate(directory.path(), 100_000_001).is_some_and(|rate| rate > 0));
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
        assert_eq!(measure_disk_rate(&directory.path().join("missing"), 0), None);
    }
}
