//! The pages of one KV head, of which a sequence reads some while other threads write others.

use std::marker::PhantomData;

use super::KvShape;

/// Unlike a slice, it claims no bytes but those that are read.
#[derive(Clone, Copy)]
pub struct KvMemory<'a> {
    start: *const u8,
    byte_count: usize,
    borrow: PhantomData<&'a [u8]>,
}

impl<'a> KvMemory<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { start: bytes.as_ptr(), byte_count: bytes.len(), borrow: PhantomData }
    }

    /// # Safety
    /// The `byte_count` bytes at `start` are initialized and stay allocated for `'a`. During `'a`, nothing writes a page
    /// that `get_page` returns, which for attention is any page of the sequence's page table.
    pub unsafe fn from_raw_parts(start: *const u8, byte_count: usize) -> Self {
        Self { start, byte_count, borrow: PhantomData }
    }

    #[inline(always)]
    pub fn get_page(self, shape: KvShape, page: usize) -> &'a [u8] {
        let page_bytes = shape.get_page_bytes();
        assert!(page.saturating_add(1).saturating_mul(page_bytes) <= self.byte_count);
        // SAFETY: the page is inside the memory, and both constructors exclude writes to it.
        unsafe { std::slice::from_raw_parts(self.start.add(page * page_bytes), page_bytes) }
    }
}
