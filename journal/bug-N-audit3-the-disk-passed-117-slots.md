# N-audit3: the disk held more than the promised 117 slots

**How it showed.** With 100 slots retained the audit measured 121 by told slots, also at 702784d, and 123 by a clock with slots of 400 ms.

**Cause.** The figure counted the 16 slots of a segment, but neither the 4 spare heights nor the leeway that a lease adds.

**Fix.** A segment spans 8% of the retention. No block is dropped sooner.

The same trials now give 113 and 116.

**Test.** `the_disk_holds_117_slots_at_most_…`.

**Cost.** A sync of the directory in every 8 slots, and not 16.

**What is left.** By the clock, a lease lasts for the retention and the leeway of 3 s. That passes the other 9% if the retention is set to under 34 s. With 100 slots of 100 ms the lease alone is 130 slots, so no length of
segments helps, and this is worse than the 121 of 702784d. Only the wall clock could say that a block did not come early, and [L11](bug-L11-a-wrong-clock-deletes-custody.md) forbids deleting on its word. Test: `known_issue_n_audit3_…`.
