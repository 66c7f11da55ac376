# L63: disks that are replaced soon after a lowered retention lose its blocks (open)

**Found by** the second test of custody and verdicts.

**How it showed.** Each new disk took only the shorter term. The block was gone everywhere after 210 of its 1,000 slots.

**Cause.** `prolong_copy` needs several listers, but a scheduled header is accepted from one, and the lists then match. Terms that come before the first slot is told are dropped.

**Why it is open.** It was found too late for an attempt.

**Test.** Its script, which is expected to fail.
