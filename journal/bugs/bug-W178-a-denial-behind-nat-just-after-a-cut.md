# W178: a validator behind NAT denies a header just after a cut (open)

**Found by** the test of the proposer's word.

**How it showed.** It was cut off with half of its links, and said 404 of a certified header.

**Cause.** Its check takes half of its links for a quorum, and they have not noticed the cut.

**Why it is open.** It was found too late for an attempt. Those links would have to read fresh lists before they end their own.

**Test.** Its script, which is expected to fail.
