# W148: a returning node calls a block of a longer retention expired (open)

**Found by** the second test of custody and verdicts.

**How it showed.** A node that was away while the retention was lowered denied a block that its peers still owed.

**Cause.** That of L63. A follower also needs all its upstreams to state the term.

**Why it is open.** It was found too late for an attempt.

**Test.** Its script, which is expected to fail.
