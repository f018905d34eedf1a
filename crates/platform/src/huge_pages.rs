//! Anonymous memory for weights and caches.

use memmap2::MmapMut;
use std::io;
use std::ops::{Deref, DerefMut, Range};

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Zeroed, page-aligned memory that returns to the operating system when dropped.
///
/// On Linux every whole 2 MiB of it is eligible for a transparent huge page. The remainder uses base pages, so the
/// resident size never exceeds the length rounded up to a base page. macOS and Windows use base pages throughout.
pub struct HugePageBuffer {
    mapping: MmapMut,
    offset: usize,
    length: usize,
}

impl HugePageBuffer {
    pub fn allocate_bytes(length: usize) -> io::Result<Self> {
        let has_huge_pages = cfg!(target_os = "linux") && length >= HUGE_PAGE_BYTES;
        // The alignment padding is never touched, so it occupies address space only.
        let mapping = MmapMut::map_anon(length.saturating_add(if has_huge_pages { HUGE_PAGE_BYTES } else { 0 }))?;
        let offset = if has_huge_pages { mapping.as_ptr().align_offset(HUGE_PAGE_BYTES) } else { 0 };
        #[cfg(target_os = "linux")]
        if has_huge_pages {
            // Both calls fail on a kernel without transparent huge pages, where base pages are correct.
            let _ = mapping.advise(memmap2::Advice::NoHugePage);
            let _ = mapping.advise_range(memmap2::Advice::HugePage, offset, length - length % HUGE_PAGE_BYTES);
            interleave_numa_nodes(&mapping);
        }
        Ok(Self { mapping, offset, length })
    }

    /// Returns the whole pages inside `range` to the operating system. Their contents become unspecified, and they
    /// occupy no memory until they are written. Windows keeps them committed.
    ///
    /// # Safety
    /// No reference to a byte of `range` exists.
    pub unsafe fn release_range(&self, range: Range<usize>) {
        let Range { start, end } = self.select_whole_pages(range);
        if start == end {
            return;
        }
        // A huge page that starts before the range would occupy all of its memory.
        #[cfg(target_os = "linux")]
        let _ = self.mapping.advise_range(memmap2::Advice::NoHugePage, start, end - start);
        // SAFETY: the pages belong to the mapping, and the caller does not use their contents.
        unsafe {
            let address = self.mapping.as_ptr().add(start).cast_mut().cast();
            #[cfg(target_os = "linux")]
            libc::madvise(address, end - start, libc::MADV_DONTNEED);
            // On macOS, no advice frees memory at once and lets it be written again without another call.
            #[cfg(all(unix, not(target_os = "linux")))]
            {
                let (protection, flags) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANON);
                let result = libc::mmap(address, end - start, protection, flags | libc::MAP_FIXED, -1, 0);
                assert_eq!(result, address, "cannot replace pages: {}", io::Error::last_os_error());
            }
            #[cfg(windows)]
            windows_sys::Win32::System::Memory::DiscardVirtualMemory(address, end - start);
        }
    }

    /// Makes a buffer that has not been written occupy only the base pages that will be. Returns their size.
    pub fn disable_huge_pages(&self) -> usize {
        #[cfg(target_os = "linux")]
        let _ = self.mapping.advise(memmap2::Advice::NoHugePage);
        get_page_bytes()
    }

    /// Makes a range of `release_range` eligible for huge pages again.
    pub fn reuse_range(&self, range: Range<usize>) {
        let _pages = self.select_whole_pages(range.start..range.end.min(self.length - self.length % HUGE_PAGE_BYTES));
        #[cfg(target_os = "linux")]
        if !_pages.is_empty() {
            let _ = self.mapping.advise_range(memmap2::Advice::HugePage, _pages.start, _pages.len());
        }
    }

    /// The result counts from the start of the mapping.
    fn select_whole_pages(&self, range: Range<usize>) -> Range<usize> {
        let page_bytes = get_page_bytes();
        assert!(range.end <= self.length, "range {range:?} exceeds length {}", self.length);
        let start = (self.offset + range.start).next_multiple_of(page_bytes);
        start..start.max((self.offset + range.end) / page_bytes * page_bytes)
    }
}

fn get_page_bytes() -> usize {
    #[cfg(unix)]
    return rustix::param::page_size();
    #[cfg(windows)]
    return 4096;
}

/// Spreads the pages over all NUMA nodes. Which thread reads an expert changes with every token, so no page has a home
/// node, and the default would put a whole layer behind the memory controller of the thread that loaded it.
#[cfg(target_os = "linux")]
fn interleave_numa_nodes(mapping: &MmapMut) {
    let (node_mask, node_count) = (u64::MAX, u64::from(u64::BITS));
    // SAFETY: the call reads only the mask, and changes no contents. It fails on a kernel without NUMA support.
    unsafe {
        libc::syscall(
            libc::SYS_mbind,
            mapping.as_ptr(),
            mapping.len(),
            libc::MPOL_INTERLEAVE,
            &raw const node_mask,
            node_count,
            0,
        )
    };
}

impl Deref for HugePageBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.mapping[self.offset..self.offset + self.length]
    }
}

impl DerefMut for HugePageBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.mapping[self.offset..self.offset + self.length]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffers_are_zeroed_aligned_and_writable() {
        for length in [0, 1, 5000, HUGE_PAGE_BYTES, 2 * HUGE_PAGE_BYTES + 1] {
            let mut buffer = HugePageBuffer::allocate_bytes(length).unwrap();
            assert_eq!(buffer.len(), length);
            assert_eq!(buffer.as_ptr().align_offset(4096), 0);
            assert!(buffer.iter().all(|&byte| byte == 0));
            buffer.fill(1);
        }
    }

    #[test]
    fn an_impossible_length_is_an_error() {
        assert!(HugePageBuffer::allocate_bytes(usize::MAX).is_err());
    }
}
