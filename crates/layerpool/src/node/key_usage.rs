//! Keeps this node's counts of each key's requests and tokens across restarts.

use layerpool_api::{KeyUsageTable, UsageByKey};
use layerpool_transport::{read_state_file, write_state_file};
use std::{path::Path, sync::Arc, time::Duration};

const FILE_NAME: &str = "key-usage";
/// The end of the process loses the counts of at most this time.
const WRITE_INTERVAL: Duration = Duration::from_secs(5);

/// Adds the stored counts to `table`, and stores it from then on.
pub fn persist_usage(table: Arc<KeyUsageTable>, data_directory: &Path) {
    let path: Arc<Path> = data_directory.join(FILE_NAME).into();
    match read_state_file::<UsageByKey>(&path) {
        Ok(totals) => table.add_usage(totals.unwrap_or_default()),
        Err(error) => tracing::warn!("the keys' counts on this machine start from zero: {error}"),
    }
    tokio::spawn(async move {
        loop {
            table.wait_for_change().await;
            let (path, totals) = (path.clone(), table.get_totals());
            if let Ok(Err(error)) = tokio::task::spawn_blocking(move || write_state_file(&path, &totals)).await {
                tracing::debug!("cannot store the keys' counts: {error}");
            }
            tokio::time::sleep(WRITE_INTERVAL).await;
        }
    });
}
