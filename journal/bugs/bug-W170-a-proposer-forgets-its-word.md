# W170: a restarted proposer publishes in a slot that it called unused (open)

**Found by** the test of the proposer's word.

**How it showed.** Readers were told *abandoned*. The proposer restarted, was told an earlier slot, and had a block certified there.

**Cause.** The word is not on disk.

**Why it is open.** It was found too late for an attempt. The guard would have to refuse those slots.

**Test.** Its script, which is expected to fail.
