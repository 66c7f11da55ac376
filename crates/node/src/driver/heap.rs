//! Huge pages for the network thread's heap.
//!
//! Each turn touches a few hundred pages of tables, and after a sleep the processor has forgotten where they are.
//! Finding them again took a twentieth to a tenth of the thread's time in a virtual machine. Only the heap's beginning, which
//! has those tables, gets huge pages, and at the start: the first touch of one can stall a thread for milliseconds.
//! See journal/few-and-cheap-turns.md.

/// Asks that this thread's heap have huge pages. It is only advice, and changes nothing else.
#[cfg(all(target_os = "linux", target_env = "gnu", target_pointer_width = "64"))]
#[expect(unsafe_code, reason = "no crate knows where a thread's heap is")]
pub fn ask_for_huge_pages() {
    /// glibc gives each thread but the first a heap of this length, at a multiple of it.
    const HEAP_BYTES: usize = 64 << 20;
    const HUGE_BYTES: usize = 4 << 20;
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
    for advice in [libc::MADV_HUGEPAGE, libc::MADV_POPULATE_WRITE, MADV_COLLAPSE] {
        // SAFETY: none of this advice changes any contents, and it is refused where nothing is mapped.
        unsafe { libc::madvise(heap, HUGE_BYTES, advice) };
    }
}

#[cfg(not(all(target_os = "linux", target_env = "gnu", target_pointer_width = "64")))]
pub fn ask_for_huge_pages() {}
