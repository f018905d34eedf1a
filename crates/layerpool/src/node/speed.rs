//! Checks this machine's kernels and measures their speed.

use layerpool_engine::{Isa, measure_speed};
use layerpool_kernels::{NUMERICS_VERSION, run_self_test};
use layerpool_pipeline::ComputeThread;
use layerpool_transport::{WIRE_VERSION, read_state_file, write_state_file};
use layerpool_types::ComputeSpeed;
use std::{path::Path, time::Duration};

/// A quick restart skips the measurement. A later one repeats it, since other programs may have slowed the last one.
const MAX_MEASUREMENT_AGE: Duration = Duration::from_secs(3600);

// The self-test compares a node with its own release alone. Only the wire version keeps other releases out of a chain.
const _: () = assert!(
    matches!((NUMERICS_VERSION, WIRE_VERSION), (2, 1..)),
    "a new NUMERICS_VERSION needs a new WIRE_VERSION: increment that, and enter both here"
);

/// Returns the stored measurement if it is recent and was made by this release with the same threads and kernels.
pub async fn obtain_speed(
    compute: &ComputeThread,
    data_directory: &Path,
    (thread_count, isa): (usize, Isa),
    memory_limit_bytes: u64,
) -> anyhow::Result<ComputeSpeed> {
    compute.run_task(move |_| run_self_test(isa)).await?;
    let path = data_directory.join("speed");
    let conditions = format!("{} {thread_count} {}", env!("CARGO_PKG_VERSION"), isa.get_name());
    if let Ok(Some((stored_conditions, speed))) = read_state_file::<(String, ComputeSpeed)>(&path)
        && stored_conditions == conditions
        && path.metadata()?.modified()?.elapsed().is_ok_and(|age| age < MAX_MEASUREMENT_AGE)
    {
        return Ok(speed);
    }
    let speed = compute.run_task(move |pool| measure_speed(pool, memory_limit_bytes)).await?;
    if let Err(error) = write_state_file(&path, &(conditions, speed)) {
        tracing::warn!("cannot store the measured speed: {error}");
    }
    Ok(speed)
}
