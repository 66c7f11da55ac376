# W149: a reader that names the proposer abandons a skipped round (open)

**Found by** the second test of custody and verdicts.

**How it showed.** The block was certified later.

**Cause.** `sight_stream` ignores that the slot was never told, if a key is given.

**Why it is open.** It was found too late for an attempt.

**Test.** Its script, which is expected to fail.
