//! Runs the primary under crashes, power losses, partitions, full disks, and old and empty disks. A seed determines a run.
//!
//! `LAYERPOOL_TEST_SEED_COUNT` replaces the number of seeds.

mod clients;
mod world;

use world::{Defect, World};

/// Machines, and the voters among them.
const CLUSTER_SIZES: [(usize, usize); 5] = [(1, 1), (2, 1), (3, 3), (5, 3), (6, 5)];

fn run_seeds(defect: Option<Defect>) -> Result<usize, String> {
    let seed_count = std::env::var("LAYERPOOL_TEST_SEED_COUNT").map_or(300, |text| text.parse().unwrap());
    let run_seed = |seed: usize| {
        let world = World::new(seed as u64, CLUSTER_SIZES[seed % CLUSTER_SIZES.len()], defect);
        world.run_steps(20_000).map_err(|violation| format!("seed {seed}: {violation}"))
    };
    (0..seed_count).map(run_seed).sum()
}

#[test]
fn confirmed_records_survive_and_have_one_result() {
    let reply_count = run_seeds(None).unwrap();
    assert!(reply_count > 30_000, "only {reply_count} operations have succeeded");
}

#[test]
fn checker_finds_a_read_without_a_round() {
    assert!(run_seeds(Some(Defect::ReadWithoutRound)).is_err());
}

#[test]
fn checker_finds_a_write_that_is_reported_before_it_is_durable() {
    assert!(run_seeds(Some(Defect::UnsyncedWrite)).is_err());
}
