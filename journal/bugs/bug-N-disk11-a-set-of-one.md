# N-disk11: a set that had shrunk to one skipped the survey

**Who found it.** A tester, in the attack on [L16](bug-L16-ready-before-custody-is-back.md)'s fix.

**How it showed.** A rolling restart with empty directories lost all 19 blocks of the earlier set, though its validators were running.

**The cause.** A validator that was alone in its set asked nobody.

**The fix.** It asks its links like any other, dials validators of the earlier sets that have retained slots, and waits 5 s for one.

**Test.** `the_last_validator_of_a_set_asks_those_that_have_left`.

**What it cost.** Such a node is ready 5 s later if none of them is up.
