# W145: beyond 200 sets, a wiped node denies retained headers (open)

**Found by** the test of the fixes to sets and clients.

**How it showed.** W124 remains on a chain with over 200 sets in ten minutes.

**Cause.** Peers hold and name only their last 200 sets.

**Why it is open.** It was found too late for an attempt.

**Test.** Its script, which is expected to fail.
