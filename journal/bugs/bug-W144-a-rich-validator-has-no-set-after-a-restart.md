# W144: a rich validator verifies by no outrun set (open)

**Found by** the test of the fixes to sets and clients.

**How it showed.** W118 remains at a validator with over two thirds of the stake.

**Cause.** Its peers cannot make up the third that must name the set.

**Why it is open.** It was found too late for an attempt.

**Test.** Its script, which is expected to fail.
