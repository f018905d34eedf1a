//! Software prefetch, spread evenly over a computation so that memory and arithmetic overlap.

pub const CACHE_LINE_BYTES: usize = 64;

/// A position in the bytes that a kernel will read later. It is never dereferenced, so it may leave the allocation.
#[derive(Clone, Copy)]
pub struct Prefetcher {
    address: *const u8,
    stride: usize,
}

impl Prefetcher {
    /// For a kernel that reads its current data `pass_count` times, and prefetches as many bytes from `start`.
    #[inline(always)]
    pub fn new(start: *const u8, pass_count: usize) -> Prefetcher {
        Prefetcher { address: start, stride: CACHE_LINE_BYTES.div_ceil(pass_count) }
    }

    /// Prefetches the share that corresponds to reading `line_count` cache lines.
    #[inline(always)]
    pub fn prefetch_lines(&mut self, line_count: usize) {
        for _ in 0..line_count {
            prefetch_address(self.address);
            self.address = self.address.wrapping_add(self.stride);
        }
    }
}

#[inline(always)]
fn prefetch_address(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: SSE is part of every x86-64 CPU, and a prefetch never faults.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: a prefetch never faults and changes no architectural state.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(readonly, nostack, preserves_flags));
    }
}
