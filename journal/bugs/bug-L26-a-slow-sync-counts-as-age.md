# L26: a supply's wait for its sync came off its retention

**Who found it.** The test of the disk.

**How it showed.** A supply waited 15 s for its sync. After a restart it was deleted 8 s into a retention of 20 s.

**Cause.** A start raised a run's clock to its latest stamp, and stamps do not leave out the wait.

**Fix.** No stamp stands in for a reading. The running time of later runs is kept beside it. A reading also leaves out the wait of a save that is still queued.

**Tests.** `a_wait_for_a_sync_is_no_part_of_an_age_after_a_restart`, `a_save_that_waits_behind_a_stalled_note_…`.

**Cost.** Two entries for each clock in `ages`.
