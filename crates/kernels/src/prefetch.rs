//! Software prefetch, spread evenly over a computation so that memory and arithmetic overlap.

use std::ops::Range;
use std::sync::LazyLock;

pub const CACHE_LINE_BYTES: usize = 64;

/// The cache that a prefetch fills.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CacheLevel {
    First,
    Second,
}

impl CacheLevel {
    /// The level with which this CPU reads memory fastest. See `journal/prefetch-level.md`.
    #[inline(always)]
    pub fn get_fastest() -> Self {
        static LEVEL: LazyLock<CacheLevel> = LazyLock::new(CacheLevel::detect_fastest);
        *LEVEL
    }

    fn detect_fastest() -> Self {
        #[cfg(target_arch = "x86_64")]
        {
            const FAMILY_MASK: u32 = 0x0ff0_0f00;
            /// Zen 3 and Zen 4, whose first level has too few miss buffers for the latency of memory.
            const FAMILY_19H: u32 = 0x00a0_0f00;
            if std::arch::x86_64::__cpuid(1).eax & FAMILY_MASK == FAMILY_19H {
                return Self::Second;
            }
        }
        Self::First
    }
}

/// A position in the bytes that a kernel will read later. It is never dereferenced, so it may leave the allocation.
#[derive(Clone, Copy)]
pub struct Prefetcher {
    address: *const u8,
    stride: usize,
    level: CacheLevel,
}

impl Prefetcher {
    /// For a kernel that reads its current data `pass_count` times, and prefetches as many bytes from `start`.
    #[inline(always)]
    pub fn new(start: *const u8, pass_count: usize) -> Prefetcher {
        Prefetcher {
            address: start,
            stride: if pass_count > 1 { CACHE_LINE_BYTES.div_ceil(pass_count) } else { CACHE_LINE_BYTES },
            level: CacheLevel::First,
        }
    }

    /// For a kernel that prefetches `stride` bytes from `start` for each cache line that it reads.
    #[inline(always)]
    pub fn with_stride(start: *const u8, stride: usize) -> Prefetcher {
        Prefetcher { address: start, stride, level: CacheLevel::First }
    }

    /// Runs a loop that memory limits with `CacheLevel::get_fastest`. It is compiled for each level, and so has no branch.
    #[inline(always)]
    pub fn run_at_fastest_level<T>(&mut self, run_loop: impl FnOnce(&mut Prefetcher) -> T) -> T {
        if cfg!(target_arch = "x86_64") && CacheLevel::get_fastest() == CacheLevel::Second {
            self.run_at_level(CacheLevel::Second, run_loop)
        } else {
            self.run_at_level(CacheLevel::First, run_loop)
        }
    }

    /// Gives `run_loop` a local copy, whose `level` is a constant after inlining.
    #[inline(always)]
    pub fn run_at_level<T>(&mut self, level: CacheLevel, run_loop: impl FnOnce(&mut Prefetcher) -> T) -> T {
        let mut prefetcher = self.with_level(level);
        let result = run_loop(&mut prefetcher);
        self.address = prefetcher.address;
        result
    }

    #[inline(always)]
    pub fn with_level(self, level: CacheLevel) -> Prefetcher {
        Prefetcher { level, ..self }
    }

    #[inline(always)]
    pub fn get_level(&self) -> CacheLevel {
        self.level
    }

    /// Whether at least `pass_count` passes share this prefetcher.
    #[inline(always)]
    pub fn has_pass_count(&self, pass_count: usize) -> bool {
        self.stride <= CACHE_LINE_BYTES.div_ceil(pass_count)
    }

    /// The same prefetcher with its start `byte_count` bytes later.
    #[inline(always)]
    pub fn skip_bytes(self, byte_count: usize) -> Prefetcher {
        Prefetcher { address: self.address.wrapping_add(byte_count), ..self }
    }

    /// Prefetches one line of the current share, without advancing. With several passes, successive shares overlap.
    #[inline(always)]
    pub fn prefetch_line(&self, line: usize) {
        prefetch_lines(self.level, self.address, line..line + 1);
    }

    /// Prefetches one of `part_count` parts of the next `byte_count` bytes, without advancing.
    #[inline(always)]
    pub fn prefetch_part(&self, byte_count: usize, part: usize, part_count: usize) {
        let line_count = byte_count.div_ceil(CACHE_LINE_BYTES);
        for line in (part * line_count).div_ceil(part_count)..((part + 1) * line_count).div_ceil(part_count) {
            self.prefetch_line(line);
        }
    }

    /// Moves past the share that corresponds to reading `byte_count` bytes.
    #[inline(always)]
    pub fn advance_bytes(&mut self, byte_count: usize) {
        self.address = self.address.wrapping_add(byte_count * self.stride / CACHE_LINE_BYTES);
    }

    /// Prefetches the share that corresponds to reading `byte_count` bytes, a constant after inlining, and advances.
    #[inline(always)]
    pub fn prefetch_bytes(&mut self, byte_count: usize) {
        prefetch_lines(self.level, self.address, 0..byte_count.div_ceil(CACHE_LINE_BYTES));
        self.advance_bytes(byte_count);
    }
}

/// Prefetches the cache lines with these indices from `start`, which may be any address.
#[inline(always)]
pub fn prefetch_lines(level: CacheLevel, start: *const u8, lines: Range<usize>) {
    for line in lines {
        prefetch_address(level, start.wrapping_add(line * CACHE_LINE_BYTES));
    }
}

#[inline(always)]
fn prefetch_address(level: CacheLevel, address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: SSE is part of every x86-64 CPU, and a prefetch never faults.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _MM_HINT_T1, _mm_prefetch};
        match level {
            CacheLevel::First => _mm_prefetch::<_MM_HINT_T0>(address.cast()),
            CacheLevel::Second => _mm_prefetch::<_MM_HINT_T1>(address.cast()),
        }
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: a prefetch never faults and changes no architectural state.
    unsafe {
        use std::arch::asm;
        match level {
            CacheLevel::First => {
                asm!("prfm pldl1keep, [{}]", in(reg) address, options(readonly, nostack, preserves_flags))
            }
            CacheLevel::Second => {
                asm!("prfm pldl2keep, [{}]", in(reg) address, options(readonly, nostack, preserves_flags))
            }
        }
    }
}

/// Requests a cache line for writing, so that a later store does not wait for the core that last read it.
#[inline(always)]
pub fn prefetch_for_writing(address: *const f32) {
    // SAFETY: a prefetch never faults and changes no architectural state. x86-64 CPUs that do not implement
    // `prefetchw` execute it as a no-op.
    unsafe {
        #[cfg(target_arch = "x86_64")]
        std::arch::asm!("prefetchw [{}]", in(reg) address, options(readonly, nostack, preserves_flags));
        #[cfg(target_arch = "aarch64")]
        std::arch::asm!("prfm pstl1keep, [{}]", in(reg) address, options(readonly, nostack, preserves_flags));
    }
}
