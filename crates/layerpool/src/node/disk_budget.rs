//! The disk budget of a node without `--disk`, which follows the space that other programs free.

use layerpool_page_store::PageStore;
use layerpool_store::Store;
use std::{io, sync::Arc, time::Duration};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
/// Every member receives each change, so the budget rises only by more than this fraction of itself.
const MIN_GROWTH_DIVISOR: u64 = 8;

/// Blocks.
pub fn measure_default_budget(store: &Store, pages: &PageStore) -> io::Result<u64> {
    let used_bytes = store.get_used_bytes() + pages.get_status().stored_bytes;
    layerpool_platform::get_default_disk_budget(store.get_directory(), used_bytes)
}

/// The store itself lowers the budget when a write finds the disk full.
pub async fn raise_default_budget(store: Store, pages: Arc<PageStore>, clock: layerpool_transport::Clock) {
    loop {
        clock.sleep_until_tick(SAMPLE_INTERVAL).await;
        let (store, pages) = (store.clone(), pages.clone());
        let update_budget = move || {
            let budget_bytes = store.get_disk_budget().configured_bytes;
            let new_bytes = measure_default_budget(&store, &pages).unwrap_or(0);
            if new_bytes > budget_bytes + budget_bytes / MIN_GROWTH_DIVISOR {
                store.set_disk_budget(new_bytes);
                store.measure_capacity();
            }
        };
        _ = tokio::task::spawn_blocking(update_budget).await;
    }
}
