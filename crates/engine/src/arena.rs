//! Scratch memory that is allocated once and divided anew for each step.

use crate::EngineError;
use crate::rows::Rows;
use bytemuck::Pod;
use layerpool_platform::HugePageBuffer;

/// Buffers start on a cache line of their own.
pub(crate) const ALIGNMENT_BYTES: usize = 64;

const BASE_PAGE_BYTES: usize = 4096;

/// The memory that a buffer of `byte_count` bytes occupies.
pub(crate) fn count_resident_bytes(byte_count: usize) -> u64 {
    byte_count.next_multiple_of(BASE_PAGE_BYTES) as u64
}

pub(crate) fn allocate_buffer(byte_count: usize) -> Result<HugePageBuffer, EngineError> {
    HugePageBuffer::allocate_bytes(byte_count).map_err(|source| EngineError::Allocation { byte_count, source })
}

/// Allocates a buffer and faults it in, so that a request never waits for the memory or fails to get it.
pub(crate) fn reserve_buffer(byte_count: usize) -> Result<HugePageBuffer, EngineError> {
    let mut buffer = allocate_buffer(byte_count)?;
    buffer.iter_mut().step_by(BASE_PAGE_BYTES).for_each(|byte| *byte = std::hint::black_box(0));
    Ok(buffer)
}

/// A bump allocator. The code that takes a step's buffers also measures them, so the two cannot disagree.
pub(crate) struct Arena<'a> {
    /// `None` while measuring.
    free_memory: Option<&'a mut [u8]>,
    taken_bytes: usize,
}

impl<'a> Arena<'a> {
    /// `memory` is aligned to `ALIGNMENT_BYTES`.
    pub fn new(memory: &'a mut [u8]) -> Self {
        Self { free_memory: Some(memory), taken_bytes: 0 }
    }

    /// The bytes that `take_buffers` needs. The buffers that it receives have no rows.
    pub fn measure_bytes<T>(take_buffers: impl FnOnce(&mut Self) -> T) -> usize {
        let mut arena = Self { free_memory: None, taken_bytes: 0 };
        take_buffers(&mut arena);
        arena.taken_bytes
    }

    /// The contents are left over from earlier steps.
    pub fn take_rows<T: Pod>(&mut self, row_count: usize, width: usize) -> Rows<'a, T> {
        let byte_count = row_count * width * size_of::<T>();
        let padded_bytes = byte_count.next_multiple_of(ALIGNMENT_BYTES);
        self.taken_bytes += padded_bytes;
        let Some(memory) = self.free_memory.take() else { return Rows::new(&mut [], 0, width) };
        let (taken, free) = memory.split_at_mut(padded_bytes);
        self.free_memory = Some(free);
        Rows::new(bytemuck::cast_slice_mut(&mut taken[..byte_count]), row_count, width)
    }

    /// The free memory as an arena whose buffers are released when it is dropped.
    pub fn open_scope(&mut self) -> Arena<'_> {
        Arena { free_memory: self.free_memory.as_deref_mut(), taken_bytes: 0 }
    }
}
