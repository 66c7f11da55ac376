# C112: a key that moves in a stopped network refuses its told slot (open)

**Found by** the second test of grants.

**How it showed.** All stopped cleanly, and one key moved to a new host. It refused the awaited slot for good. Grants caused this.

**Cause.** A stop gives the key back only on live links.

**Why it is open.** It was found too late for an attempt.

**Test.** Its script, which is expected to fail.
