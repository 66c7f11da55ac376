# C165: an archive deleted nothing beside a leaver whose chain had stopped

**Found by** the attack on the fixes to archives.

**How it showed.** With `keep_slots` 200, the archive still had the block of slot 1 in slot 1,498, in two runs of four.

**Cause.** By reading: no peer told the leaver that it was behind, so it stayed a sound upstream, and the archive goes by the least slot of those.

**Fix.** An upstream stops counting once it has been over a retention behind another for a whole term.

**Test.** `an_upstream_that_stands_still_counts_until_another_has_been_ahead_for_a_term`. The race was not repeated on real processes.

**Cost.** The archive can hold two terms of blocks before that, and each restart begins the wait again.
