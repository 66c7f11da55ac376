//! Software prefetching.
//!
//! A block is far larger than a core's cache, and its chunks are too short for the processor to guess the next.
//! So a copy of a chunk mostly waits for memory, unless that was asked for during earlier work.

pub(crate) const CACHE_LINE_BYTES: usize = 64;

/// A copy asks for its memory so many chunks ahead, which is over a page.
pub const PREFETCH_DISTANCE: usize = 3;

/// Hints that `memory` will be needed soon.
#[inline]
pub fn prefetch<T>(memory: &[T]) {
    let (start, bytes) = (memory.as_ptr().cast::<u8>(), size_of_val(memory));
    let skew = if bytes == 0 { 0 } else { start.addr() % CACHE_LINE_BYTES };
    for line in 0..(skew + bytes).div_ceil(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_add(line * CACHE_LINE_BYTES));
    }
}

/// Hints that the cache line of an address will be needed soon. The address need not be valid.
#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "stable Rust has no portable prefetch")]
#[inline(always)]
pub(crate) fn prefetch_line<T>(address: *const T) {
    use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};

    // SAFETY: every x86-64 processor has the instruction, and it neither reads, writes nor faults.
    unsafe { _mm_prefetch::<_MM_HINT_T1>(address.cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
pub(crate) fn prefetch_line<T>(_address: *const T) {}
