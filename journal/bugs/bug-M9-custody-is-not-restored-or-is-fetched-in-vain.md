# M9: earlier rounds never return to custody, and a full disk fetches in vain

**How it showed.** A node that was named round 1 and then round 0 had no chunk of round 0 after 30 s. A node with a full disk downloaded six blocks in an idle slot.

**Cause.** Sync took a height for known once its last named round had a header. Fetches for custody asked only whether the disk was busy.

**Fix.** Every third Sync also asks for the heights in which any named round has no header (`catalog/sync.rs`). Nothing is fetched for custody for 30 s after a save has failed, unless one succeeds.
The budgets of Finds and dials are now for a time, as is that of `wanted`.

**Tests.** `an_earlier_round_that_was_named_…` and `nothing_is_fetched_for_custody_while_the_disk_refuses_saves`.

**Cost.** For each retained height with a failed round, one header comes again every 4.5 s. On a halted chain, custody resumes up to 30 s after the disk has room.
