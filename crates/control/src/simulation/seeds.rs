//! Runs a seeded check over a range of seeds on all cores.

use super::machine::{FIRST_FASTER_GROUP_SEED, FIRST_GROUP_SEED};
use std::{
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::atomic::{AtomicU64, Ordering},
};

/// `default_count` seeds from zero, unless `LAYERPOOL_SEEDS` is `FIRST..END`.
pub fn select_seeds(default_count: u64) -> Range<u64> {
    let Ok(text) = std::env::var("LAYERPOOL_SEEDS") else { return 0..default_count };
    let parse_range = || text.split_once("..").and_then(|(first, end)| Some(first.parse().ok()?..end.parse().ok()?));
    parse_range().unwrap_or_else(|| panic!("LAYERPOOL_SEEDS is {text:?}, expected FIRST..END"))
}

/// Returns the failures in seed order. It stops early once `max_failure_count` are found.
pub fn collect_failures(
    seeds: Range<u64>,
    max_failure_count: u64,
    run_seed: impl Fn(u64) -> Result<(), String> + Sync,
) -> Vec<(u64, String)> {
    let (next_seed, failure_count) = (AtomicU64::new(seeds.start), AtomicU64::new(0));
    // A failed assertion prints its own message, without the seed.
    let run_and_catch_panic =
        |seed| catch_unwind(AssertUnwindSafe(|| run_seed(seed))).unwrap_or_else(|_| Err("it panicked".to_owned()));
    let run_seeds = || {
        std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed))
            .take_while(|seed| *seed < seeds.end && failure_count.load(Ordering::Relaxed) < max_failure_count)
            .filter_map(|seed| Some((seed, run_and_catch_panic(seed).err()?)))
            .inspect(|_| _ = failure_count.fetch_add(1, Ordering::Relaxed))
            .collect::<Vec<_>>()
    };
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
    let mut failures: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(run_seeds)).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    failures.sort();
    failures
}

pub fn assert_seeds_pass(default_count: u64, run_seed: impl Fn(u64) -> Result<(), String> + Sync) {
    let failures = collect_failures(select_seeds(default_count), 20, run_seed);
    let lines: Vec<String> = failures.iter().map(|(seed, failure)| format!("seed {seed}: {failure}")).collect();
    assert!(failures.is_empty(), "{}", lines.join("\n"));
}

/// The same with the seeds at which the planner forms groups.
pub fn assert_group_seeds_pass(default_count: u64, run_seed: impl Fn(u64) -> Result<(), String> + Sync) {
    assert_seeds_pass(default_count, |seed| run_seed(FIRST_GROUP_SEED + seed));
}

/// The same with the seeds that have the default policy, `GroupPolicy::WhereFaster`.
pub fn assert_faster_group_seeds_pass(default_count: u64, run_seed: impl Fn(u64) -> Result<(), String> + Sync) {
    assert_seeds_pass(default_count, |seed| run_seed(FIRST_FASTER_GROUP_SEED + seed));
}

/// Asserts that one of the first `seed_count` seeds fails with a message that contains `expected`.
pub fn assert_defect_caught(seed_count: u64, expected: &str, run_seed: impl Fn(u64) -> Result<(), String> + Sync) {
    let run_filtered =
        |seed| run_seed(seed).or_else(|failure| if failure.contains(expected) { Err(failure) } else { Ok(()) });
    let failures = collect_failures(0..seed_count, 1, run_filtered);
    assert!(!failures.is_empty(), "none of {seed_count} seeds failed with {expected:?}");
    println!("caught by seed {}: {}", failures[0].0, failures[0].1);
}
