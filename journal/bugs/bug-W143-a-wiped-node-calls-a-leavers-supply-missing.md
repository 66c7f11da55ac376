# W143: a fast chain's wiped node calls a leaver's supply missing (open)

**Found by** the test of the fixes to sets and clients.

**How it showed.** The node was given the sets of the last 100 slots. It said *missing* of a block that a leaver of an earlier set still served.

**Cause.** It cannot admit that leaver, and a lacked set that is no longer retained stops no denial.

**Why it is open.** Refusing every denial meanwhile would bring back C69.

**Test.** Its script, which is expected to fail.
