//! The limit on open file descriptors.

const DESIRED_DESCRIPTOR_COUNT: u64 = 65_536;

/// Raises the soft limit, which is 256 on macOS by default, as far as the hard limit allows. Returns the new limit.
pub fn raise_descriptor_limit() -> std::io::Result<u64> {
    rlimit::increase_nofile_limit(DESIRED_DESCRIPTOR_COUNT)
}
