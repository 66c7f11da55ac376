# C98: a follower never ends a round that only its proposer entered

**Who found it.** The test of the fixes to answers.

**How it showed.** Its upstream said that the slot was empty, and it said 503.

**The cause.** After the fix of W111, an unvouched listing kept a header in doubt for good.

**The fix.** An upstream marks a header that it has ruled out.

**Tests.** `a_follower_rules_out_a_header_that_its_upstream_has`.

**What it cost.** One more mark in a list.
