# W157: a joiner or leaver that is one slot off denies a header

**Found by** the third test of the clients.

**How it showed.** At a change of sets, it said 404 of a certified header for about a second.

**Cause.** A node read lists before it answered only if its current slot's set lacked it.

**Fix.** It does so if the set at either end of its live slots lacks it.

**Test.** Its script, and `a_leaver_that_is_a_slot_behind_reads_lists_before_it_answers`.

**Cost.** A round trip for each such call, in two more slots.
