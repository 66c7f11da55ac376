# K21: a frequent proposer stays unready after a cut (open)

**Found by** the script of M18, which could not set its case up in two runs of three.

**How it showed.** Among 60 with 18 down, a validator that proposed every third second had under 30 of its 41 links 50 s after a cut, and was not ready. At 2e02cc78 it was ready after 20 s, in one run.

**Cause.** Not traced. A capped node has two dials under way at most, and dead peers probably hold them. Readiness now needs the lists of nearly all live peers.

**Why it is open.** It was found too late for an attempt.

**Test.** Its script, which is expected to fail.
