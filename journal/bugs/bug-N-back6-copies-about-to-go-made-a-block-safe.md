# N-back6: copies that were about to expire made a supplied block safe

**Who found it.** A tester.

**How it showed.** Five of seven were supplied in slot 10, and the other two in slot 80. Those two were put back to snapshots in turn, and fetched nothing. The block was gone 90 slots after their supply.

**The cause.** A node with a kept disk skipped a block that two thirds held, for however short a time.

**The fix.** Only those count that owe it within a 32nd of a lease as long as any lister does.

**Test.** `copies_that_are_about_to_go_make_no_supplied_block_safe`, in `swarm/tests/inventory.rs`.

**What it cost.** A restarted node also copies the blocks that were supplied while it was away, if that was at different times.
