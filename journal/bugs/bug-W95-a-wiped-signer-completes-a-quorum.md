# W95: a wiped signer completes a quorum that denies its block

**Who found it.** The test of the fixes to lists.

**How it showed.** With 30% cut off, a wiped signer and two nodes that had missed a certified block denied it.

**The cause.** An empty disk's list counted for its key's stake.

**The fix.** Until it has recovered, an emptied node counts for no slot before its start.

**Tests.** `an_emptied_signer_completes_no_quorum_for_the_slots_before_its_start`.

**What it cost.** If the wiped and the offline hold over a third, the slots around the wipe and unknown roots get 503, until those return or the slots expire.
