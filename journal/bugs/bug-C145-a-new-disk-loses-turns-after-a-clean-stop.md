# C145: a new disk lost three turns after a clean stop

**Found by** the measurements of `bench/restarts.py`.

**How it showed.** By the clock, with every peer up, it lost three turns of one second. It had lost none before the fixes of second signatures.

**Cause.** A start gave up the slots that an earlier process could have signed, even with that process's release.

**Fix.** A new disk with a release keeps each slot that every voter leaves free.

**Test.** `by_the_clock_a_new_disk_keeps_its_turn_…` in `crates/signing/tests/signer/moves.rs`.

**Cost.** None.
