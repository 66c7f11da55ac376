# M441: once expiry has overtaken a backlog, no more of it comes

**Who found it.** A simulation of a follower that was cut off for 30 s at half load.

**How it showed.** 14 blocks came, and then none of the other 41, though the link had room for a third of them.

**The cause.** The first root in line expires first, so each fetch began just before its holders deleted the block.

**The fix.** Once a client's root has expired, [those that cannot come in time go last](../one-line-for-old-blocks.md#when-expiry-overtakes-the-line).

**Test.** `a_root_that_cannot_come_in_time_goes_last_…`.

**What it cost.** Such a backlog no longer comes strictly in the order of asking.
