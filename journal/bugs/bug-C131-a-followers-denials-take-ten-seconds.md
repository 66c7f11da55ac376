# C131: one unready upstream makes a follower's denials take up to 10 s

**Found by** the test of the proposer's word.

**How it showed.** Each 404 took 5 to 10 s, since denials had begun to wait for fresh lists.

**Cause.** Every check waited anew for an upstream that ended no list.

**Fix.** An upstream that has missed the last check is not waited for.

**Test.** Its script, and `a_follower_does_not_wait_twice_for_an_upstream_that_ends_no_list`.

**Cost.** None.
