# W150: a rich validator denies what its spare has certified (open)

**Found by** the second test of custody and verdicts.

**How it showed.** With named proposers, a validator with 70% took its key back and denied those blocks. The fix of W130 caused this.

**Cause.** `would_know` takes the node to have signed every certificate itself.

**Why it is open.** It was found too late for an attempt.

**Test.** Its script, which is expected to fail.
