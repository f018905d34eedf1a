//! Converts a data directory of any earlier release, before anything else reads it.
//!
//! Each step replaces one file atomically and does nothing if that file is current. So the next start completes an
//! interrupted migration, and also converts a single file that was restored from an old backup.

mod model_settings;
mod settings;

use std::path::Path;

/// The caller holds the lock of `directory`. `memory_option_bytes` is the `--memory` of this start.
pub fn migrate_directory(directory: &Path, memory_option_bytes: Option<u64>) -> anyhow::Result<()> {
    if let Some(released_settings) = settings::read_released_settings(directory)? {
        settings::migrate_settings(directory, released_settings, memory_option_bytes)?;
    }
    Ok(())
}
