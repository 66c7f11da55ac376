# N-sets10: a spare file kept an epoch that had been withdrawn

**Found by** a tester.

**How it showed.** After one failed sync of `10.epoch`, the node wrote `10.spare.epoch` by itself. Deleting `10.epoch`, as the documents say, then left the epoch in force. It came with the fix of [L15](bug-L15-an-epoch-taken-at-a-start.md).

**Cause.** The round that syncs the sets in use went to the spare file at the first error.

**Fix.** That round leaves such a file for the next time. Only a call or a reload that must confirm a set writes a spare, as before, and the procedure names it.

**Test.** `a_set_whose_file_cannot_be_synced_gets_a_spare_only_when_a_call_needs_that` in `crates/node/tests/nodes/unread.rs`.

**Cost.** None.
