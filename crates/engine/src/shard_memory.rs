//! The memory of a loaded shard: an immutable prefix, followed by the slots of its routed experts.

use layerpool_platform::HugePageBuffer;
use std::ops::{Deref, Range};
use std::ptr::NonNull;

/// Dereferences to the prefix. An `ExpertCache` decides who may access a slot.
pub(crate) struct ShardMemory {
    buffer: HugePageBuffer,
    start: NonNull<u8>,
    length: usize,
    prefix_bytes: usize,
}

// SAFETY: `start` points into `buffer`, and each method that can race is unsafe.
unsafe impl Send for ShardMemory {}
// SAFETY: as above.
unsafe impl Sync for ShardMemory {}

impl ShardMemory {
    pub fn new(mut buffer: HugePageBuffer, prefix_bytes: usize) -> Self {
        assert!(prefix_bytes <= buffer.len());
        Self { length: buffer.len(), start: NonNull::from(&mut buffer[..]).cast(), buffer, prefix_bytes }
    }

    pub fn get_buffer(&self) -> &HugePageBuffer {
        &self.buffer
    }

    /// # Safety
    /// Nothing writes to `range` while the result lives.
    pub unsafe fn get_range(&self, range: Range<usize>) -> &[u8] {
        assert!(range.start <= range.end && range.end <= self.length);
        // SAFETY: the range is inside the buffer, and the caller excludes writes.
        unsafe { std::slice::from_raw_parts(self.start.add(range.start).as_ptr(), range.len()) }
    }

    /// # Safety
    /// Nothing else accesses `range` during the call.
    pub unsafe fn write_range(&self, range: Range<usize>, write_bytes: impl FnOnce(&mut [u8])) {
        assert!(self.prefix_bytes <= range.start && range.start <= range.end && range.end <= self.length);
        // SAFETY: the range is inside the buffer and behind the prefix, and the caller has exclusive access.
        write_bytes(unsafe { std::slice::from_raw_parts_mut(self.start.add(range.start).as_ptr(), range.len()) });
    }
}

impl Deref for ShardMemory {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: `write_range` refuses the prefix.
        unsafe { self.get_range(0..self.prefix_bytes) }
    }
}
