//! Stack memory for one block of queries.

use std::mem::MaybeUninit;

use bytemuck::Pod;

use crate::prefetch::CACHE_LINE_BYTES;
use crate::tiling::{Aligned, zero_prefix};

pub const MAX_SCRATCH_BYTES: usize = 288 << 10;

/// A function touches every memory page of its stack frame, which a short decode cannot amortize.
const SMALL_SCRATCH_BYTES: usize = 40 << 10;

/// Covers the padding of all slices to whole cache lines.
const PADDING_BYTES: usize = 1024;

pub struct Scratch<'a>(&'a mut [MaybeUninit<u8>]);

impl<'a> Scratch<'a> {
    /// Returns `length` zeroed elements that start a cache line.
    #[inline(always)]
    pub fn take_slice<T: Pod>(&mut self, length: usize) -> &'a mut [T] {
        let byte_count = length * size_of::<T>();
        let bytes;
        (bytes, self.0) = std::mem::take(&mut self.0).split_at_mut(byte_count.next_multiple_of(CACHE_LINE_BYTES));
        bytemuck::cast_slice_mut(zero_prefix(bytes, byte_count))
    }
}

/// Calls `kernel` with room for slices of `byte_count` bytes in all, which is at most `MAX_SCRATCH_BYTES`.
pub fn call_with_scratch(byte_count: usize, kernel: &mut dyn FnMut(Scratch)) {
    #[inline(never)]
    fn call_with_frame<const BYTES: usize>(kernel: &mut dyn FnMut(Scratch)) {
        kernel(Scratch(&mut Aligned([MaybeUninit::uninit(); BYTES]).0));
    }
    if byte_count <= SMALL_SCRATCH_BYTES {
        call_with_frame::<{ SMALL_SCRATCH_BYTES + PADDING_BYTES }>(kernel);
    } else {
        call_with_frame::<{ MAX_SCRATCH_BYTES + PADDING_BYTES }>(kernel);
    }
}
