//! Splitting rows into tiles that fit the registers or the stack.

use std::mem::MaybeUninit;
use std::ops::Range;

/// The most rows in a tile whose sums stay in registers.
pub const REGISTER_TILE_ROWS: usize = 6;

/// Splits `0..count` into the fewest ranges of at most `limit` elements, with lengths that differ by at most one.
#[inline(always)]
pub fn split_evenly(count: usize, limit: usize) -> impl ExactSizeIterator<Item = Range<usize>> + Clone {
    let tile_count = count.div_ceil(limit);
    let (length, longer_count) = if tile_count > 1 { (count / tile_count, count % tile_count) } else { (count, 0) };
    let get_start = move |tile: usize| tile * length + tile.min(longer_count);
    (0..tile_count).map(move |tile| get_start(tile)..get_start(tile + 1))
}

/// Evaluates `$body` with the constant `$name` equal to `$row_count`, which is in `1..=REGISTER_TILE_ROWS`.
macro_rules! with_constant_rows {
    ($row_count:expr, |$name:ident| $body:expr) => {
        with_constant_rows!(@each $row_count, $name, $body, 1 2 3 4 5 6)
    };
    (@each $row_count:expr, $name:ident, $body:expr, $($value:literal)*) => {
        match $row_count {
            $($value => { const $name: usize = $value; $body })*
            row_count => unreachable!("a register tile has row_count {row_count}"),
        }
    };
}
pub(crate) use with_constant_rows;

/// A value that starts a cache line.
#[derive(Clone, Copy, bytemuck::Zeroable)]
#[repr(align(64))]
pub struct Aligned<T>(pub T);

/// Zeroes the first `length` elements of a stack buffer that is sized for the worst case, and returns them.
#[inline(always)]
pub fn zero_prefix<T: bytemuck::Zeroable + Copy>(buffer: &mut [MaybeUninit<T>], length: usize) -> &mut [T] {
    let prefix = &mut buffer[..length];
    prefix.fill(MaybeUninit::zeroed());
    // SAFETY: every element has just been set to zero bytes, which are a valid `Zeroable` value.
    unsafe { prefix.assume_init_mut() }
}
