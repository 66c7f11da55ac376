# W152: a follower of a leaver and a stalled validator denies headers

**Found by** the test of the fixes to sets and clients.

**How it showed.** It said 404 of new certified blocks for the whole stall.

**Cause.** A node that was behind still ended its list as one that lacks no header.

**Fix.** A node that is behind vouches for no slot in its list.

**Test.** Its script, and `a_follower_does_not_go_by_an_upstream_that_has_fallen_behind`.

**Cost.** None.
