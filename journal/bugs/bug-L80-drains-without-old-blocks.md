# L80: drains said `safe_to_wipe` without the blocks of formats 3 and 4

**Found by** a reading of the journal, and then the test of disks.

**How it showed.** An upgrade lowered the retention from 1,000 slots to 100. In slot 160 four validators were drained and wiped in turn, and the certified block of slot 1 was missing.

**Cause.** Old claims were kept for 20,000 slots, but owed only for the retention of the upgrade. Lists and drains go by what is owed.

**Fix.** They are owed for 20,000 slots, like any claim from a longer retention. [Peers take such a term over](../owed-by-its-own-term.md) if an earlier retention can have promised it.

**Test.** `test_u1_drained_disks_keep_…`, `test_an_old_supply_on_an_idle_chain_…` and `drains_and_new_disks_go_by_the_longest_retention`.

**Cost.** New disks also hold the old blocks. The sets of those slots stay in memory, and their validators stay admitted.
