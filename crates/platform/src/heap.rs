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

/// Unmaps the executable's read-only pages, of which the kernel maps those again that are still used. Call this before
/// a peak of the heap: most of the resident code ran only while the process started.
pub fn release_mapped_code() {
    #[cfg(target_os = "linux")]
    {
        unsafe extern "C" fn release_segments(
            object: *mut libc::dl_phdr_info,
            _: usize,
            _: *mut libc::c_void,
        ) -> libc::c_int {
            // SAFETY: the loader passes a valid description. Segments without write access equal their file, and
            // only pages that lie wholly inside one are released.
            unsafe {
                let (object, page_bytes) = (&*object, libc::sysconf(libc::_SC_PAGESIZE) as usize);
                for segment in std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into()) {
                    let address = object.dlpi_addr as usize + segment.p_vaddr as usize;
                    let start = address.next_multiple_of(page_bytes);
                    let page_count = (address + segment.p_filesz as usize).saturating_sub(start) / page_bytes;
                    if segment.p_type == libc::PT_LOAD && segment.p_flags & libc::PF_W == 0 {
                        libc::madvise(start as *mut libc::c_void, page_count * page_bytes, libc::MADV_DONTNEED);
                    }
                }
            }
            // The executable is the first object, so the iteration stops here.
            1
        }
        // SAFETY: the callback ignores its data pointer.
        unsafe { libc::dl_iterate_phdr(Some(release_segments), std::ptr::null_mut()) };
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

/// Makes all threads share two heaps. Call it before the first thread starts. glibc otherwise gives each thread its own,
/// whose free memory no other can use, so a process keeps the sum of its threads' peaks.
pub fn limit_arena_count() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    {
        const ARENA_COUNT: libc::c_int = 2;
        // SAFETY: `mallopt` takes the allocator's lock, and the parameter affects only later threads.
        unsafe { libc::mallopt(libc::M_ARENA_MAX, ARENA_COUNT) };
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
