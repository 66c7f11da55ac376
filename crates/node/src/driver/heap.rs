//! Huge pages for the network thread's heap.
//!
//! Each turn touches a few hundred pages of tables, and after a sleep the processor has forgotten where they are.
//! Finding them again took a twentieth to a tenth of the thread's time in a virtual machine. Other threads keep small
//! pages, since a huge one for each would cost more memory than it saves time. See journal/few-and-cheap-turns.md.

/// Asks that this thread's heap have huge pages. It is only advice, and changes nothing else.
#[cfg(all(target_os = "linux", target_env = "gnu", target_pointer_width = "64"))]
#[expect(unsafe_code, reason = "no crate knows where a thread's heap is")]
pub fn ask_for_huge_pages() {
    /// glibc gives each thread but the first a heap of this length, at a multiple of it.
    const HEAP_BYTES: usize = 64 << 20;
    /// Too long for the thread's cache, which may hold memory of other heaps.
    const PROBE_BYTES: usize = 4096;

    // SAFETY: the memory is freed at once, and only its address is used.
    let probe = unsafe {
        let probe = std::hint::black_box(libc::malloc(PROBE_BYTES));
        libc::free(probe);
        probe
    };
    let heap = probe.map_addr(|at| at & !(HEAP_BYTES - 1));
    // Linux knows this from 6.1 on. It replaces the small pages that the heap has already.
    const MADV_COLLAPSE: i32 = 25;
    for (bytes, advice) in [(HEAP_BYTES, libc::MADV_HUGEPAGE), (2 << 20, MADV_COLLAPSE)] {
        // SAFETY: neither advice changes any contents, and each is refused where nothing is mapped.
        unsafe { libc::madvise(heap, bytes, advice) };
    }
}

#[cfg(not(all(target_os = "linux", target_env = "gnu", target_pointer_width = "64")))]
pub fn ask_for_huge_pages() {}
