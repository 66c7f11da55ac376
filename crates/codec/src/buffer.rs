//! Zeroed memory for coding in.
//!
//! Faulting in a block's worth of 4 KB pages costs as much as coding it. So large buffers are mapped
//! directly and ask for huge pages. That also hands them back to the system as soon as the block is
//! dropped, where an allocator would tend to keep them. Every buffer starts on a cache line.

use std::ops::{Deref, DerefMut, Range};

use bytes::Bytes;
use memmap2::MmapMut;
use rayon::prelude::*;

const CACHE_LINE_BYTES: usize = 64;

const HUGE_PAGE_BYTES: usize = 2 << 20;

pub(crate) struct Buffer {
    memory: Memory,
    /// The aligned part of `memory`.
    used: Range<usize>,
}

enum Memory {
    Heap(Vec<u8>),
    Mapped(MmapMut),
}

impl Buffer {
    pub(crate) fn zeroed(len: usize) -> Self {
        Self::on_huge_pages(len).unwrap_or_else(|| {
            let heap = vec![0; len + CACHE_LINE_BYTES];
            let start = heap.as_ptr().align_offset(CACHE_LINE_BYTES);
            Self { memory: Memory::Heap(heap), used: start..start + len }
        })
    }

    /// Uses a huge page wherever that fills at least half of it.
    fn on_huge_pages(len: usize) -> Option<Self> {
        let huge_bytes = (len + HUGE_PAGE_BYTES / 2) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
        if huge_bytes == 0 {
            return None;
        }
        let mut map = MmapMut::map_anon(len.max(huge_bytes) + HUGE_PAGE_BYTES).ok()?;
        let start = map.as_ptr().align_offset(HUGE_PAGE_BYTES);
        // This is only advice. Without it the buffer is slower, and no less correct.
        #[cfg(target_os = "linux")]
        let _ = map.advise_range(memmap2::Advice::HugePage, start, huge_bytes);
        // Threads that fault on the same huge page at once each clear one, and all but one are
        // thrown away. So each page is first touched by a single thread.
        map[start..start + huge_bytes].par_chunks_mut(HUGE_PAGE_BYTES).for_each(|page| page[0] = 0);
        Some(Self { memory: Memory::Mapped(map), used: start..start + len })
    }

    pub(crate) fn freeze(self) -> Bytes {
        Bytes::from_owner(self)
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.memory {
            Memory::Heap(heap) => &heap[self.used.clone()],
            Memory::Mapped(map) => &map[self.used.clone()],
        }
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        match &mut self.memory {
            Memory::Heap(heap) => &mut heap[self.used.clone()],
            Memory::Mapped(map) => &mut map[self.used.clone()],
        }
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}
