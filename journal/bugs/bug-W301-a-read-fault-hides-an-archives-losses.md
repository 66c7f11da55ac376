# W301: a read fault at the start hides an archive's losses

**Found by** the test of stalls, on real processes.

**How it showed.** A damaged archive of an idle chain could not read one file for its first 2 s. Once ready, it listed five certified slots as empty, and their headers as *missing*.

**Cause.** It looks for lost blocks once. A store that is not yet read "may have" every header, so none counted as lost.

**Fix.** Until the store is read, every block of the feed's log may be lacking.

**Test.** `test_a_brief_read_fault_at_the_start_hides_no_lost_header`.
