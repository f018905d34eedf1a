//! A time stamp of a file that programs do not set.

use std::{fs::Metadata, time::SystemTime};

/// Differs after a file has been replaced, even if its size and modification time were restored. On Unix it also
/// differs after any write.
#[cfg(unix)]
pub fn format_change_time(metadata: &Metadata) -> String {
    use std::os::unix::fs::MetadataExt;
    format!("{}.{:09}", metadata.ctime(), metadata.ctime_nsec())
}

#[cfg(windows)]
pub fn format_change_time(metadata: &Metadata) -> String {
    std::os::windows::fs::MetadataExt::creation_time(metadata).to_string()
}

/// The time that `format_change_time` formats.
#[cfg(unix)]
pub fn get_change_time(metadata: &Metadata) -> Option<SystemTime> {
    use std::os::unix::fs::MetadataExt;
    let (seconds, nanoseconds) = (metadata.ctime().try_into().ok()?, metadata.ctime_nsec().try_into().ok()?);
    SystemTime::UNIX_EPOCH.checked_add(std::time::Duration::new(seconds, nanoseconds))
}

#[cfg(windows)]
pub fn get_change_time(metadata: &Metadata) -> Option<SystemTime> {
    metadata.created().ok()
}
