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

/// Makes every large allocation return to the system when it is freed. glibc otherwise raises its threshold for that
/// to the largest size freed so far, up to 32 MiB, and keeps smaller buffers resident in each thread's arena.
pub fn fix_mmap_threshold() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    {
        const MMAP_THRESHOLD_BYTES: libc::c_int = 256 << 10;
        // SAFETY: `mallopt` takes the allocator's lock, and the parameter affects only later allocations.
        unsafe { libc::mallopt(libc::M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES) };
    }
}

#[cfg(all(test, target_os = "linux", target_env = "gnu"))]
mod tests {
    use super::*;
    use std::hint::black_box;

    #[test]
    fn large_buffer_is_mapped_after_a_larger_one_was_freed() {
        fix_mmap_threshold();
        drop(black_box(vec![1_u8; 24 << 20]));
        let mut buffer = black_box(vec![1_u8; 16 << 20]);
        // SAFETY: the pointer is that of a live allocation of the system allocator.
        let usable_bytes = unsafe { libc::malloc_usable_size(buffer.as_mut_ptr().cast()) };
        // Only a mapping of its own is rounded up to whole pages.
        assert!(usable_bytes > buffer.len() + 2048, "{usable_bytes}");
    }
}
