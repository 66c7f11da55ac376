# W182: a replay listed a deleted block's slot as empty

**Found by** the test of the fixes to custody and sets.

**How it showed.** All nodes restarted, and their chains replayed from over a retention back. A slot whose certified block had been deleted was listed as empty, though a get said *expired*. `2e02cc78` does the same.

**Cause.** `Keeper::retained_from` ignores the disk's deletions while the chain replays, so the slot counted as retained.

**Fix.** A slot before the deletions is expired as soon as the replay has passed it, unless one of its blocks is still owed. Until then it is open, since the later slots may have been false.

**Test.** Its script, and `a_deleted_slot_stays_expired_while_all_replay`.

**Cost.** If false slots have stood for so long that their own blocks were deleted, empty slots are called expired until a retention of new blocks has proven that.
