# W151: a wiped proposer that restarts says that it had no block

**Found by** the second test of custody and verdicts.

**How it showed.** Readers were told *abandoned*, and the block came later.

**Cause.** `twin_before` is only in memory.

**Fix.** A process speaks only for the slots that no earlier one can have used. That covers backups too, and needs nothing on disk.

**Test.** Its script, and `a_restarted_proposer_does_not_speak_for_its_earlier_slots`.

**Cost.** A proposer's empty slots from before its restart end with *missing*, not *abandoned*.
