# S40: a clean stop on an overwritten backup frees a signed slot

**Found by** the test of the changes to signing.

**How it showed.** A backup was copied over a crashed proposer's files, as in S39. The node started, was stopped cleanly, and got an empty directory. It then signed the told slot again, while the one peer with the first block was paused.

**Cause.** The directory's label only adds a span to the guard. `Guard::last_slot` leaves spans out, so the release names the backup's last slot, which the voters take as exact.

**Fix.** The slot of the directory's label counts as the last that was signed, so a release names it.

**Test.** `a_guard_that_is_copied_over_…` in `crates/lab/tests/storage/witness.rs`, and its script.

**Cost.** None.
