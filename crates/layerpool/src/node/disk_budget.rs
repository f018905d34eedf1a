//! The disk budget of a node without `--disk`, which follows the space that other programs free.

use super::context::NodeContext;
use layerpool_membership::SMALL_CLUSTER_SIZE;
use layerpool_page_store::PageStore;
use layerpool_store::Store;
use std::{io, path::Path, sync::Arc, time::Duration};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
/// Every member receives each change, so the budget changes only by more than this fraction of itself.
const MIN_GROWTH_DIVISOR: u64 = 8;
/// The same in a small cluster, or while no plan fits.
const FINE_GROWTH_DIVISOR: u64 = 1024;
/// The leader counts each model's metadata by an upper bound, which is a few bytes above its file's size.
const METADATA_MARGIN_BYTES: u64 = 256;

/// The reserve of free space never displaces shards that are already stored. Blocks.
pub fn measure_default_budget(store: &Store, pages: &PageStore) -> io::Result<u64> {
    let shard_bytes = store.measure_file_bytes();
    // A full disk may have refused the store's directory.
    let directory = store.get_directory().ancestors().find(|path| path.exists()).unwrap_or(Path::new("."));
    let has_pages = is_same_file_system(directory, &store.get_directory().with_file_name("pages"));
    let used_bytes = shard_bytes + if has_pages { pages.get_status().stored_bytes } else { 0 };
    Ok(layerpool_platform::get_default_disk_budget(directory, used_bytes)?.max(shard_bytes + METADATA_MARGIN_BYTES))
}

fn is_same_file_system(first: &Path, second: &Path) -> bool {
    #[cfg(unix)]
    let identify = |path: &Path| path.metadata().ok().map(|metadata| std::os::unix::fs::MetadataExt::dev(&metadata));
    #[cfg(not(unix))]
    let identify = |path: &Path| Some(path.canonicalize().ok()?.components().next()?.as_os_str().to_owned());
    identify(first) == identify(second)
}

/// A rise is taken back once the space is gone, since a sample during writes or deletions can be too high. Below its
/// first value, only the store lowers the budget, when a write finds the disk full.
pub async fn raise_default_budget(store: Store, pages: Arc<PageStore>, context: NodeContext) {
    let initial_bytes = store.get_disk_budget().configured_bytes;
    loop {
        context.transport.get_clock().sleep_until_tick(SAMPLE_INTERVAL).await;
        let is_fine =
            context.get_members().len() <= SMALL_CLUSTER_SIZE || context.get_view().placement_problem.is_some();
        let divisor = if is_fine { FINE_GROWTH_DIVISOR } else { MIN_GROWTH_DIVISOR };
        let (store, pages) = (store.clone(), pages.clone());
        let update_budget = move || {
            let budget_bytes = store.get_disk_budget().configured_bytes;
            let Ok(new_bytes) = measure_default_budget(&store, &pages) else { return };
            let new_bytes = new_bytes.max(initial_bytes).max(store.get_used_bytes().min(budget_bytes));
            if new_bytes.abs_diff(budget_bytes) > budget_bytes / divisor {
                store.set_disk_budget(new_bytes);
                // A disk that has never refused a write must not be reported as full.
                if new_bytes > budget_bytes || store.get_disk_budget().capacity_bytes.is_some() {
                    store.measure_capacity();
                }
            }
        };
        _ = tokio::task::spawn_blocking(update_budget).await;
    }
}
