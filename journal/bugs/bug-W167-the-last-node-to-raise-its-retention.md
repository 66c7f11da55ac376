# W167: the last node to raise its retention called an empty slot expired

**Found by** a reading of the code, and then on real processes.

**How it showed.** The other three listed that slot.

**Cause.** A node's own deletions always counted.

**Fix.** They do not count where a quorum without the node has kept the slot. A node that cannot read such a quorum still says *expired*, which the slot had.

**Test.** `nodes_agree_on_what_was_deleted_before_a_raised_retention_and_new_disks_learn_it`.

**Cost.** None.
