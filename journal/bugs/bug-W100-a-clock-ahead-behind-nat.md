# W100: a node behind NAT whose clock is ahead denies live blocks

**Who found it.** The test of the fixes to expiry.

**How it showed.** It stayed ready, and called a fresh slot expired.

**The cause.** Only links with a third of the stake could show that a clock was ahead.

**The fix.** Behind NAT and outside the set, most of the links are enough.

**Tests.** `behind_nat_a_node_whose_clock_is_ahead_denies_nothing`.

**What it cost.** If those links' clocks are behind, the node is not ready.
