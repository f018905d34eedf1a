//! Checks this machine's kernels and measures their speed.

use layerpool_engine::{Isa, measure_speed};
use layerpool_kernels::run_self_test;
use layerpool_pipeline::ComputeThread;
use layerpool_transport::{read_state_file, write_state_file};
use layerpool_types::ComputeSpeed;
use std::path::Path;

/// Returns the stored measurement if it was made by this release with the same threads and kernels.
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
    {
        return Ok(speed);
    }
    let speed = compute.run_task(move |pool| measure_speed(pool, memory_limit_bytes)).await?;
    if let Err(error) = write_state_file(&path, &(conditions, speed)) {
        tracing::warn!("cannot store the measured speed: {error}");
    }
    Ok(speed)
}
