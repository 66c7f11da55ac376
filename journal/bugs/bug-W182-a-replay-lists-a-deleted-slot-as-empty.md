# W182: a replay lists a deleted block's slot as empty (open)

**Found by** the test of the fixes to custody and sets.

**How it showed.** All nodes restarted, and their chains replayed from over a retention back. A slot whose certified block had been deleted was listed as empty, though a get said *expired*. `2e02cc78` does the same.

**Cause.** `Keeper::retained_from` ignores the disk's deletions while the chain replays, so the slot counts as retained.

**Test.** `tests/bugs/run W182`.
