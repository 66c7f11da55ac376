# W70: a cut-off proposer's block is called abandoned

**Who found it.** The test of the clients.

**How it showed.** A proposer published as its link failed. Readers were told *abandoned*, and the block was certified six seconds later.

**The cause.** A quorum's lists closed a slot, though they say nothing of what its proposer has.

**The fix.** A reader that has had no slice is told *abandoned* only once the proposer has passed the slot and its list has been read. Otherwise it is told *missing*. A stream that breaks off [is still called abandoned](../answers-that-remain-wrong.md).

**Tests.** `a_proposer_that_is_cut_off_or_lags_may_yet_bring_a_block`.

**What it cost.** An offline proposer's empty slot ends with *missing*. Where a node cannot see that it is offline, that takes 1.5 s the first time. Two new messages carry the proposer's word to followers.
