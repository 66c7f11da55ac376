//! This is a program of its own, since it looks at the process's global thread pool.

#[test]
fn a_large_buffer_starts_no_threads() {
    assert_eq!(swell_codec::Buffer::zeroed(40 << 20).len(), 40 << 20);
    let is_unused = rayon::ThreadPoolBuilder::new().num_threads(1).build_global().is_ok();
    assert!(is_unused, "the global pool was started, which aborts a process that cannot");
}
