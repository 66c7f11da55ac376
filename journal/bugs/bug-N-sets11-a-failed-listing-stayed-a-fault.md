# N-sets11: a failed listing stayed in the status after the disk had recovered

**Found by** a tester.

**How it showed.** Listings of the data directory failed at a start, and then worked. The node was ready and published, but its status kept the fault.

**Cause.** A write that was refused meanwhile kept the reason as a fault of its own, which only the next save would clear.

**Fix.** When the directory opens at last, the copies of that reason go too.

**Test.** `a_write_that_met_an_unlisted_directory_leaves_no_fault_once_that_is_listed` in `crates/node/tests/nodes/unread.rs`.

**Cost.** None.
