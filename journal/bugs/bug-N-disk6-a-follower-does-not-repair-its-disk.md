# N-disk6: a running follower does not fetch again what its disk has lost

**Who found it.** A tester, attacking the fix of M22.

**How it showed.** Its data directory was deleted. It had none of 20 retained blocks back after 70 s, and was ready.

**The cause.** A block that had had its verdict was never a gap, so that a full disk would not have it fetched without end.

**The fix.** That exception holds only while the disk is failing.

**Tests.** `a_block_that_its_disk_has_lost_is_fetched_and_saved_again`.

**What it cost.** Nothing.
