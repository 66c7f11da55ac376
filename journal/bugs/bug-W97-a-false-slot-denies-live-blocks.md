# W97: a node that was told a false slot calls live blocks abandoned

**Who found it.** The test of the fixes to expiry.

**How it showed.** It gave empty lists and 404 for each block that its peers certified.

**The cause.** It dropped headers by its own slot, and answered by the confirmed one.

**The fix.** A node that was a jump beyond its peers when they last answered denies nothing.

**Tests.** `a_node_that_was_told_a_false_slot_denies_nothing`.

**What it cost.** Nor does it while most of its peers replay their chain.
