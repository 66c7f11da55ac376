# N-hist13: one failed save stopped a refill for 30 s

**Who found it.** A random history (130145, `--also extras`).

**How it showed.** A node started on a disk that failed for half a second. It then had five blocks to fetch, all on offer, and was not ready for 30 s.

**The cause.** Nothing was fetched for custody for 30 s after a save had failed, or until one succeeded. On a chain that stands still, nothing else is saved.

**The fix.** One failure stops it for a second. Only a disk that fails again, and that the status then calls failing, has the 30 s.

**Test.** `a_save_that_has_failed_once_holds_up_no_refill`, in `swarm/tests/pace.rs`.

**What it cost.** A disk that stays full may be given a few more blocks in vain. One that has failed for longer still keeps an idle node unready for up to 30 s after it works again ([N-hist22](bug-N-hist22-nothing-tries-a-disk-that-has-failed.md)).
