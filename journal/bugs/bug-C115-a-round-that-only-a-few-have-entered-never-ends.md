# C115: a round that only a few have entered never ends (open)

**Found by** the second test of custody and verdicts.

**How it showed.** With named proposers, readers had no verdict beside dead validators, or at a follower of the proposer.

**Cause.** The header can be neither accepted nor ruled out, and a reader waits for one or the other.

**Why it is open.** It was found too late for an attempt.

**Test.** Its script, which is expected to fail.
