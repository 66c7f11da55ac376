# S39: a backup that was copied over the old files signed a slot again

**Found by** a review of the known issues.

**How it showed.** A proposer signed in a partition and crashed. A backup was copied over its files with `cp -a`, and it signed the slot again.

**Cause.** A copy is told by its files' times of birth, which overwriting keeps.

**Fix.** The directory names its last reserved slot in an extended attribute, which no copy into it removes. A guard that lacks that slot refuses it, and those just before it. We rejected the files' times of change, since `chown -R` alters them, and a renamed file, since it would break running backups.

**Test.** `a_guard_that_is_copied_over_…` in `crates/lab/tests/storage/witness.rs`, and its script.

**Cost.** Three system calls for each block, with no sync. It needs a file system with such attributes, and a tool that does not mirror them, as `rsync -X --inplace` does.
