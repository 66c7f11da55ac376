# W94: a follower goes by a cut-off upstream while the other refills

**Who found it.** The test of the fixes to lists.

**How it showed.** It was ready, and called 15 of 20 certified slots abandoned.

**The cause.** A partitioned upstream ended a follower's list as complete.

**The fix.** Its list now names the slots that it doubts, and vouches for none of them.

**Tests.** `a_follower_does_not_go_by_a_cut_off_upstream_while_the_other_refills`.

**What it cost.** Nothing.
