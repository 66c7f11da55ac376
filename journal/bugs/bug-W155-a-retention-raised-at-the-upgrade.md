# W155: a retention that was raised at the upgrade denied expired blocks

**Found by** the test of operators' procedures.

**How it showed.** A certified block that the earlier release had deleted got an empty list, and its reader was told *abandoned*.

**Cause.** Earlier formats do not store which slots they have deleted.

**What failed.** We first took the slots before the oldest published block for deleted in every upgrade. A plain one then called retained slots expired (W168).

**Fix.** That is now done only if the segments prove a shorter retention, as for L65: nine or more, none full, each begun sooner than the new retention allows. A restart also begins a segment, so no slot from the oldest block on is taken for deleted (W204).

**Test.** Its script, and `slots_that_had_expired_under_a_shorter_retention_stay_expired`.

**Cost.** None.

**What is left.** [Format 6](../disk-format-6.md) no longer guesses. Such a slot's list is empty, which says only that this node has no header.
