//! Returning free heap memory to the operating system.

/// Call this after a step that has freed many small allocations. glibc otherwise keeps them resident, separately for
/// each thread that ran such a step. The allocators of other systems release them unprompted.
pub fn release_free_heap() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: `malloc_trim` is thread-safe and touches only memory that the allocator holds as free.
    unsafe {
        libc::malloc_trim(0);
    }
}
