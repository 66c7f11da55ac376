# S46: one lost disk frees a told slot that was signed in a cut

**Found by** a reading of the journal, and shown by the test of one signature.

**How it showed.** Both guard files were on one volume, or the second could not be made. The node signed a slot while it was cut off, and lost its disk. It then signed another block for that slot.

**Cause.** A process at the last holder's address kept the slot once every validator had said that it saw no block.

**Fix.** [Claims](../one-claim-for-a-slot.md). A mark passes only to a process with the same data directory or the same second guard file.

**Test.** `test_one_lost_disk_…` in `tests/regressions/signing/test_lost_records.py`, and `an_emptied_directory_keeps_…` in `crates/signing/tests/signer/claims.rs`.

**Cost.** A crash that loses both files costs the current told slot and the next.
