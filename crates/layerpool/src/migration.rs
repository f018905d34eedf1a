//! Converts a data directory of any earlier release, before anything else reads it.
//!
//! Each step replaces one file atomically and does nothing if that file is current. So the next start completes an
//! interrupted migration, and also converts a single file that was restored from an old backup. A step that
//! the disk refuses takes effect in memory, and leaves the earlier files for the next start.

mod access;
mod model_settings;
mod settings;

pub use settings::preview_settings;

use layerpool_control::UnstoredState;
use layerpool_page_store::PageStore;
use layerpool_transport::{ClusterCredentials, Identity};
use std::path::Path;

/// What the disk has not taken.
#[derive(Default)]
pub struct UnstoredFiles {
    pub state: Option<UnstoredState>,
    /// The content of `settings.json`.
    pub settings: Option<String>,
}

/// The caller holds the lock of `directory`. `memory_option_bytes` is the `--memory` of this start.
pub fn migrate_directory(directory: &Path, memory_option_bytes: Option<u64>) -> anyhow::Result<UnstoredFiles> {
    let mut unstored = UnstoredFiles::default();
    let mut stored_settings = settings::read_settings(directory)?;
    if let Some(released_settings) = stored_settings.as_mut().filter(|settings| settings::is_released(settings)) {
        // They hold the results of other numerics. Deleting them first also makes room on a full disk.
        PageStore::open_directory(&directory.join("pages")).set_budget(0);
        access::remove_spare_files(directory);
        settings::store_replaced_revision(directory, released_settings)?;
    }
    if let Some(credentials) = ClusterCredentials::load_from_directory(directory)? {
        let node = Identity::load_or_create(directory)?.get_node_id();
        let access = access::read_access_files(directory, stored_settings.as_ref())?;
        unstored.state = layerpool_control::migrate_state(directory, credentials.cluster_id, node, &access)?;
        if unstored.state.is_none() {
            access::remove_access_files(directory)?;
        }
    }
    if let Some(released_settings) = stored_settings.filter(settings::is_released) {
        unstored.settings = settings::migrate_settings(directory, released_settings, memory_option_bytes)?;
    }
    Ok(unstored)
}
