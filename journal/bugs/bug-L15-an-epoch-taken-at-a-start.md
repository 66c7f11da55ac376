# L15: an epoch that was taken at a start was never written

**Found by** a tester.

**How it showed.** Nodes took an epoch by a restart, and it began. The old roster was put back, and after the next restart the validator that the epoch had removed got a certificate.

**Cause.** Only `set_validators` wrote sets, and it left out the builder's.

**Fix.** A start writes every set that the disk lacks, oldest first, as part of [one sequence](bug-L14-a-later-epoch-hides-a-confirmed-set.md). If the disk refuses, the node runs, says so, and tries every second.
The same round writes again the sets whose files have gone. A file that cannot be read is never overwritten by the builder's set.

**Tests.** `a_set_that_a_start_has_taken_is_not_withdrawn_by_the_next` in `crates/node/tests/nodes/sequence.rs`, and `a_set_of_the_builder_is_written_as_soon_as_the_disk_takes_it` in `unread.rs`.

**Cost.** Two syncs for each new epoch of the roster, once. A thread, and a listing of the directory every second.
