# W151: a wiped proposer that restarts says that it had no block (open)

**Found by** the second test of custody and verdicts.

**How it showed.** Readers were told *abandoned*, and the block came later.

**Cause.** `twin_before` is only in memory.

**Why it is open.** It was found too late for an attempt.

**Test.** Its script, which is expected to fail.
