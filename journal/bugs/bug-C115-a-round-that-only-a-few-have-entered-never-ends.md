# C115: a round that only a few have entered never ends

**Found by** the second test of custody and verdicts.

**How it showed.** With named proposers, readers had no verdict beside dead validators, or at a follower of the proposer.

**Cause.** The header can be neither accepted nor ruled out, and a reader waits for one or the other.

**Fix.** A reader is told *missing* once such a header has been in dispute for 5 s.

**Test.** Its scripts, and `a_round_that_dead_validators_may_have_certified_is_missing`.

**Cost.** None. That slot's list still gets 503, since the dead validators may have certified the block.
