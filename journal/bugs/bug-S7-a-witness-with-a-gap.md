# S7: a witness with a gap said that its record was complete

**Found by** the test of signing, and the test of leads.

**How it showed.** An emptied proposer signed a certified slot again. The only signer had been replaced by its spare, or had deleted the header on a full disk.

**Cause.** `is_complete` knew only of unread files.

**Fix.** A witness keeps the last slot that it may have missed, in the name of an empty file. Its answers count only once the chain has left that slot behind.

**Tests.** `a_witness_that_has_stood_by_…` in `crates/signing/tests/signer/takeovers.rs`, and `a_full_disk_that_deletes_headers_…` in `crates/lab/tests/storage/witness.rs`.

**Cost.** After a takeover, a witness does not count for three leeways. If a full disk has no room even for an empty file, and the node then dies, the gap is forgotten.
