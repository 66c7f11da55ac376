# C402: a restart before a wipe loses the told slot

**Found by** the test of the fixes for lost marks.

**How it showed.** A node crashed, started, crashed again before it was told a slot, and lost its data directory. It refused the slot, although it had its second guard file.

**Cause.** The fix for S49's snapshots renamed that file at every start. Voters learn of a name only with a claim.

**Fix.** The file is renamed only after a clean stop. The same loss remains if that stop is followed by a start, and a crash and a wipe before the first claim.

**Test.** `test_a_restart_before_a_wipe_keeps_the_told_slot`.
