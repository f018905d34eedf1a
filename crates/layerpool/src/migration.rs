//! Converts a data directory of any earlier release, before anything else reads it.
//!
//! Each step replaces one file atomically and does nothing if that file is current. So the next start completes an
//! interrupted migration, and also converts a single file that was restored from an old backup.

mod access;
mod model_settings;
mod settings;

use layerpool_page_store::PageStore;
use layerpool_transport::{ClusterCredentials, Identity};
use std::path::Path;

/// The caller holds the lock of `directory`. `memory_option_bytes` is the `--memory` of this start.
pub fn migrate_directory(directory: &Path, memory_option_bytes: Option<u64>) -> anyhow::Result<()> {
    let mut released_settings = settings::read_released_settings(directory)?;
    if let Some(released_settings) = &mut released_settings {
        // They hold the results of other numerics. Deleting them first also makes room on a full disk.
        PageStore::open_directory(&directory.join("pages")).set_budget(0);
        access::remove_spare_files(directory);
        settings::store_replaced_revision(directory, released_settings)?;
    }
    if let Some(credentials) = ClusterCredentials::load_from_directory(directory)? {
        let node = Identity::load_or_create(directory)?.get_node_id();
        let access = access::read_access_files(directory, released_settings.as_ref())?;
        layerpool_control::migrate_state(directory, credentials.cluster_id, node, &access)?;
        access::remove_access_files(directory)?;
    }
    if let Some(released_settings) = released_settings {
        settings::migrate_settings(directory, released_settings, memory_option_bytes)?;
    }
    Ok(())
}
