# C89: a validator that is a quorum gives no header while alone

**Who found it.** The test of the fixes to lists.

**How it showed.** With the other 30% offline, it and its follower said 503 of its own blocks.

**The cause.** A node with no link is partitioned, and the fix of W39 refused there.

**The fix.** No block can be certified without such a node, so it may miss none.

**Tests.** `a_validator_that_is_a_quorum_gives_headers_while_it_is_alone`.

**What it cost.** Nothing.
