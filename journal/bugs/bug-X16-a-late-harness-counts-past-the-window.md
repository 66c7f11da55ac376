# X16: a late harness counts past a block's window

**Who found it.** Reading the testnet's meters, in search of the counters that do not add up.

**How it showed.** On starved machines the checker found proposers over their cap, with counters that disagreed with their links. We have not repeated those runs, so it is an inference that this was their cause.

**The cause.** A proposer reads its own meters at the window's end. The kernel's count was read whenever the harness woke, and so held later bytes too.
The two then disagreed, and the checker charged the block with all that the node had relayed.

**The fix.** What the node has counted since the window's end is taken off the kernel's count. Bytes that the node does not count are still charged.

**Test.** `a_late_look_at_the_kernel_…`, which covers only that arithmetic.

**What it cost.** Nothing in the product.
