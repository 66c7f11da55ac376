# N-port6: a follower dropped a block that was repeated while it was down

**Who found it.** A tester.

**How it showed.** The same bytes were certified in slots 1 and 61, and the follower was down for the second. It raised no `available` for slot 61, and deleted the bytes with slot 1.

**The cause.** A header whose root is on the disk was no gap. A later slot is owed through the root's verdict, and the new process had none.

**The fix.** At each look for gaps, a follower reads such a root from its disk. The verdict is then reported for each slot, and the block is saved for the newest.

**Test.** `so_are_bytes_that_it_had_before_a_restart_…`, in `follower/tests.rs`.

**What it cost.** One read and one save for each such root.
