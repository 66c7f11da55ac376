# O80: a slow save brings deleted validator sets back

**Found by** `the_disk_has_the_last_4096_sets_…`, which failed once on a busy machine. With sixteen copies on one core it failed every time.

**How it showed.** Up to 75 expired sets had files again, just after their deletion. The next set would have deleted them once more.

**Cause.** A background save syncs the sets that were in memory when it began, one at a time. A call's save overtook it and deleted the old ones, and the first then wrote the rest of its list.

**Fix.** A refresh writes no file that the mark of deleted sets covers.

**Test.** That one, which then passed sixteen times on one core, and `a_late_refresh_…`.

**Wrong guess:** that the test had not waited for the sets to leave memory.
