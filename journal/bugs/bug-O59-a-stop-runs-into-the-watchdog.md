# O59: a cut-off proposer's stop runs into the watchdog

**Found by** the test of the last fixes.

**How it showed.** With told slots, a proposer that had just published and was cut off was ended by the watchdog 7 s after SIGTERM, and skipped the rest of its stop. Release 0.2.0 took 6.4 s.

**Cause.** The wait of 3 s for an answer to the release (C176) came after the 6 s for the block.

**Fix.** The two waits share the 6 s. The release always gets 0.4 s.

**Test.** `test_a_proposer_that_is_cut_off_stops_…` in `tests/regressions/operation/test_stops_in_a_cut.py`.

**Cost.** After a block that has not spread in 6 s, a release that the cap holds back can be lost, and a successor on another disk then loses that told slot.
