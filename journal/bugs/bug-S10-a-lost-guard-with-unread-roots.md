# S10: a lost guard forgot the roots that it read late

**Found by** the test of leads.

**How it showed.** The guard had lost its reservations, and its page of roots did not read at first. The node signed a recorded slot again.

**Cause.** The later read took roots only for slots that were still listed.

**Fix.** A lost guard is unread, and signs nothing, until its roots have been read.

**Tests.** `a_lost_guard_signs_nothing_until_…` in `crates/lab/tests/storage/failures.rs`.

**Cost.** If that page never reads, the operator must delete the file.
