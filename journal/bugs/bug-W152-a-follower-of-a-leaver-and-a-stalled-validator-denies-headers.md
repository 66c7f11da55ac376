# W152: a follower of a leaver and a stalled validator denies headers (open)

**Found by** the test of the fixes to sets and clients.

**How it showed.** It said 404 of new certified blocks for the whole stall.

**Cause.** It counts on an upstream whose last list was sure, though that one is now behind.

**Why it is open.** It was found too late for an attempt.

**Test.** Its script, which is expected to fail.
