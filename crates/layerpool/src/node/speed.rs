//! Checks this machine's kernels, measures their speed, and repeats the measurement while the node is idle.

use super::{
    owner::Limits,
    speed_history::{SPEED_LIFETIME, SpeedHistory, is_significant_change},
    worker::Worker,
};
use layerpool_engine::{Isa, measure_speed};
use layerpool_kernels::{NUMERICS_VERSION, run_self_test};
use layerpool_membership::SMALL_CLUSTER_SIZE;
use layerpool_pipeline::ComputeThread;
use layerpool_transport::{WIRE_VERSION, read_state_file, write_state_file};
use layerpool_types::{Availability, ComputeSpeed, ContentHash};
use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::time::sleep;

/// A measurement holds up requests, so it starts only after this long without one.
const IDLE_PERIOD: Duration = Duration::from_secs(2);
/// Each new speed is gossiped to every member, so above `SMALL_CLUSTER_SIZE` measurements are this far apart per member.
const LARGE_CLUSTER_INTERVAL: Duration = Duration::from_secs(6);

// The self-test compares a node with its own release alone. Only the wire version keeps other releases out of a chain.
const _: () = assert!(
    matches!((NUMERICS_VERSION, WIRE_VERSION), (6, 13..)),
    "a new NUMERICS_VERSION needs a new WIRE_VERSION: increment that, and enter both here"
);

pub struct SpeedMonitor {
    compute: ComputeThread,
    path: PathBuf,
    /// The release, the processor model, the thread count and the kernels, on which the speed depends.
    conditions: String,
    history: SpeedHistory,
    published_speed: ComputeSpeed,
}

impl SpeedMonitor {
    /// Fails if the kernels fail their self-test. A recent stored speed stands in for the first measurement.
    pub async fn obtain_first_speed(
        compute: ComputeThread,
        data_directory: &Path,
        (thread_count, isa): (usize, Isa),
        memory_limit_bytes: u64,
    ) -> anyhow::Result<Self> {
        compute.run_task(move |_| run_self_test(isa)).await?;
        let path = data_directory.join("speed");
        let processor = layerpool_platform::read_processor_model();
        let conditions = format!("{} {processor} {thread_count} {}", env!("CARGO_PKG_VERSION"), isa.get_name());
        let stored_speed = read_recent_speed(&path, &conditions);
        let speed = match stored_speed {
            Some(speed) => speed,
            None => compute.run_task(move |pool| measure_speed(pool, memory_limit_bytes, &[])).await?.speed,
        };
        let history = SpeedHistory::new(Instant::now(), speed);
        let published_speed = stored_speed.unwrap_or_else(|| history.compute_speed());
        let monitor = Self { compute, path, conditions, history, published_speed };
        if stored_speed.is_none() {
            monitor.store_speed();
        }
        Ok(monitor)
    }

    pub fn get_speed(&self) -> ComputeSpeed {
        let hash = ContentHash::hash_bytes(self.conditions.as_bytes());
        let hardware_class = hash.0.first_chunk().copied().map(u32::from_le_bytes);
        ComputeSpeed { hardware_class, ..self.published_speed }
    }

    pub async fn repeat_measurements(mut self, worker: Arc<Worker>) {
        loop {
            // Nodes that share a machine and started together must not measure together.
            let jitter_factor = rand::random_range(0.5..1.5);
            sleep(self.history.get_interval().mul_f64(jitter_factor)).await;
            // A node that has just joined knows few members, so the count is read again after each wait.
            let mut awaited_count = 0;
            loop {
                let member_count = worker.context.get_members().len();
                if member_count <= SMALL_CLUSTER_SIZE.max(awaited_count) {
                    break;
                }
                sleep((LARGE_CLUSTER_INTERVAL * (member_count - awaited_count) as u32).mul_f64(jitter_factor)).await;
                awaited_count = member_count;
            }
            let budget_bytes = wait_until_idle(&worker).await.budget_bytes;
            let guard = worker.ledger.lock_free_memory(budget_bytes).await;
            let shards: Vec<_> = guard.shards.iter().filter_map(|shard| shard.find_weights()).collect();
            let free_bytes = guard.free_bytes;
            let result = self.compute.run_task(move |pool| measure_speed(pool, free_bytes, &shards)).await;
            drop(guard);
            tracing::debug!(?result, "measured the compute speed");
            let speed = self.history.record_measurement(Instant::now(), result.ok());
            if is_significant_change(&self.published_speed, &speed) {
                self.published_speed = speed;
                worker.context.membership.update_facts(|facts| facts.speed = Some(self.get_speed()));
                self.store_speed();
            }
        }
    }

    fn store_speed(&self) {
        let (path, value) = (self.path.clone(), (self.conditions.clone(), self.published_speed));
        tokio::task::spawn_blocking(move || {
            write_state_file(&path, &value).inspect_err(|error| tracing::warn!("cannot store the speed: {error}"))
        });
    }
}

/// Waits until the owner allows work and no request is running. Returns the limits at that time.
async fn wait_until_idle(worker: &Worker) -> Limits {
    let mut busy_nanoseconds = 0;
    loop {
        let limits = *worker.limits.borrow();
        let earlier_nanoseconds = std::mem::replace(&mut busy_nanoseconds, worker.host.get_counters().busy_nanoseconds);
        if busy_nanoseconds == earlier_nanoseconds && limits.availability == Availability::Available {
            return limits;
        }
        sleep(IDLE_PERIOD).await;
    }
}

fn read_recent_speed(path: &Path, conditions: &str) -> Option<ComputeSpeed> {
    let (stored_conditions, speed) = read_state_file::<(String, ComputeSpeed)>(path).ok()??;
    let age = path.metadata().ok()?.modified().ok()?.elapsed().ok()?;
    (stored_conditions == conditions && age < SPEED_LIFETIME).then_some(speed)
}
