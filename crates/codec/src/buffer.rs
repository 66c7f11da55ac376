//! Zeroed memory for coding in.
//!
//! Faulting in a block's worth of pages costs as much as coding it, and on a virtual machine that
//! gives free memory back to its host, ten times as much. So large buffers are mapped directly, ask
//! for huge pages, and are kept for the next block. Every buffer starts on a cache line.

use std::ops::{Deref, DerefMut, Range};
use std::sync::{Mutex, PoisonError};

use bytes::Bytes;
use memmap2::MmapMut;
use rayon::prelude::*;

use crate::cache::CACHE_LINE_BYTES;

const PAGE_BYTES: usize = 4096;

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Smaller buffers gain little from huge pages, which are the ones that a host takes back first.
const MIN_HUGE_BYTES: usize = 2 * HUGE_PAGE_BYTES;

/// Smaller buffers come from the heap, and are not kept.
pub(crate) const MIN_KEPT_BYTES: usize = HUGE_PAGE_BYTES / 2;

/// So many spares are kept for the halves of blocks, and as many again for work areas and short blocks.
const MAX_SPARES: usize = 8;

/// A spare goes back to the system once it has been passed over this often.
const SPARE_LIFE: u32 = 64;

static SPARES: Mutex<Vec<Spare>> = Mutex::new(Vec::new());

/// Memory for a block. Filling one of these and [freezing](Self::freeze) it is the cheapest way to
/// come by a block to encode.
pub struct Buffer {
    memory: Memory,
    /// The aligned part of `memory`.
    used: Range<usize>,
}

enum Memory {
    Heap(Vec<u8>),
    Mapped(Spare),
}

struct Spare {
    map: MmapMut,
    /// Where its first huge page starts.
    start: usize,
    /// How many bytes from there on may not be zero.
    dirty: usize,
    /// How many were faulted in when it was mapped, which may have been a guess.
    prepared: usize,
    passed_over: u32,
}

/// Ages the spares. Small blocks take none, so they must call this, or a spare could stay for ever.
pub(crate) fn pass_over_spares() {
    let mut spares = SPARES.lock().unwrap_or_else(PoisonError::into_inner);
    spares.iter_mut().for_each(|spare| spare.passed_over += 1);
    spares.retain(|spare| spare.passed_over < SPARE_LIFE);
}

impl Spare {
    /// The smallest spare that fits, unless it is far too large.
    fn take(len: usize) -> Option<Self> {
        let mut spares = SPARES.lock().unwrap_or_else(PoisonError::into_inner);
        let room = |spare: &Self| spare.map.len() - spare.start;
        let fits = |at: &usize| (len..2 * len + 2 * HUGE_PAGE_BYTES).contains(&room(&spares[*at]));
        let best = (0..spares.len()).filter(fits).min_by_key(|&at| spares[at].map.len());
        let spare = best.map(|at| spares.remove(at));
        drop(spares);
        pass_over_spares();
        spare
    }

    /// True if it has been used, and its length has proved to be far too high a guess.
    fn is_oversized(&self) -> bool {
        self.dirty > 0 && self.dirty + MIN_HUGE_BYTES < self.prepared
    }

    fn map(len: usize) -> Option<Self> {
        let huge_bytes =
            if len < MIN_HUGE_BYTES { 0 } else { len / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES };
        let mut map =
            MmapMut::map_anon(len.next_multiple_of(HUGE_PAGE_BYTES) + HUGE_PAGE_BYTES).ok()?;
        let start = map.as_ptr().align_offset(HUGE_PAGE_BYTES);
        // This is only advice. Without it the buffer is slower, and no less correct.
        #[cfg(target_os = "linux")]
        let _ = map.advise_range(memmap2::Advice::HugePage, start, huge_bytes);
        // Threads that fault on the same huge page at once each clear one, and all but one are
        // thrown away. So each page is first touched by a single thread.
        let huge_pages = &mut map[start..start + huge_bytes];
        match rayon::current_thread_index() {
            Some(_) => huge_pages.par_chunks_mut(HUGE_PAGE_BYTES).for_each(|page| page[0] = 0),
            // Outside a pool, rayon would start its global one, and panic if it could have no threads.
            None => huge_pages.chunks_mut(HUGE_PAGE_BYTES).for_each(|page| page[0] = 0),
        }
        // One call costs half of what a fault for each page does. Linux knows it from 5.14 on.
        #[cfg(target_os = "linux")]
        let _ =
            map.advise_range(memmap2::Advice::PopulateWrite, start + huge_bytes, len - huge_bytes);
        map[start + huge_bytes..start + len]
            .iter_mut()
            .step_by(PAGE_BYTES)
            .for_each(|byte| *byte = 0);
        Some(Self { map, start, dirty: 0, prepared: len, passed_over: 0 })
    }
}

impl Buffer {
    /// `len` zero bytes.
    pub fn zeroed(len: usize) -> Self {
        let mut buffer = Self::for_overwriting(len);
        if let Memory::Mapped(spare) = &mut buffer.memory {
            spare.map[spare.start..spare.start + spare.dirty].fill(0);
            spare.dirty = 0;
        }
        buffer
    }

    /// `len` bytes, which may be those of an earlier block. It saves a pass over the memory.
    pub fn for_overwriting(len: usize) -> Self {
        let is_large = len >= MIN_KEPT_BYTES;
        let spare = is_large.then(|| Spare::take(len).or_else(|| Spare::map(len))).flatten();
        let Some(mut spare) = spare else {
            let heap = vec![0; len + CACHE_LINE_BYTES];
            let start = heap.as_ptr().align_offset(CACHE_LINE_BYTES);
            return Self { memory: Memory::Heap(heap), used: start..start + len };
        };
        let start = spare.start;
        spare.passed_over = 0;
        Self { memory: Memory::Mapped(spare), used: start..start + len }
    }

    /// At least `len` bytes to work in. Unless they are few, they are kept for the next such use.
    pub(crate) fn work_area(len: usize) -> Self {
        Self::for_overwriting(if len > MIN_KEPT_BYTES / 4 { len.max(MIN_KEPT_BYTES) } else { len })
    }

    /// Shares the buffer without copying it.
    pub fn freeze(self) -> Bytes {
        Bytes::from_owner(self)
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if let Memory::Mapped(spare) = std::mem::replace(&mut self.memory, Memory::Heap(Vec::new()))
            && !spare.is_oversized()
        {
            let mut spares = SPARES.lock().unwrap_or_else(PoisonError::into_inner);
            let is_short = |spare: &Spare| spare.map.len() <= MIN_HUGE_BYTES + HUGE_PAGE_BYTES;
            let alike = (0..spares.len()).filter(|&at| is_short(&spares[at]) == is_short(&spare));
            let oldest = alike.rev().nth(MAX_SPARES - 1).map(|at| spares.remove(at));
            spares.push(spare);
            // Unmapping takes a while, and must not hold the lock.
            drop((spares, oldest));
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.memory {
            Memory::Heap(heap) => &heap[self.used.clone()],
            Memory::Mapped(spare) => &spare.map[self.used.clone()],
        }
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        match &mut self.memory {
            Memory::Heap(heap) => &mut heap[self.used.clone()],
            Memory::Mapped(spare) => {
                spare.dirty = spare.dirty.max(self.used.len());
                &mut spare.map[self.used.clone()]
            }
        }
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_is_zero_whatever_its_memory_held_before() {
        for len in [3_000_000, 2_500_000, 4_000_000, 3_000_000, 1_100_000, 100] {
            let mut buffer = Buffer::zeroed(len);
            assert!(buffer.len() == len && buffer.iter().all(|&byte| byte == 0));
            buffer.fill(0xff);
            drop(buffer);
            Buffer::for_overwriting(len - 50).fill(0xff);
        }
    }

    #[test]
    fn memory_that_was_prepared_for_far_too_long_a_block_is_used_only_once() {
        const GUESS: usize = 40_000_000;
        let spare = Spare::map(GUESS).unwrap();
        let used = spare.start..spare.start + GUESS / 2;
        Buffer { memory: Memory::Mapped(spare), used }.fill(1);
        assert!(SPARES.lock().unwrap().iter().all(|spare| spare.prepared != GUESS));
    }

    #[test]
    fn a_chain_of_small_blocks_gives_back_the_memory_for_a_large_one() {
        const LARGE: usize = 50_000_000;
        let is_kept = || SPARES.lock().unwrap().iter().any(|spare| spare.map.len() > LARGE);
        drop(Buffer::for_overwriting(LARGE));
        (0..SPARE_LIFE).for_each(|_| crate::prepare(&[crate::Layout::of(1000).unwrap()]));
        assert!(!is_kept());
    }
}
