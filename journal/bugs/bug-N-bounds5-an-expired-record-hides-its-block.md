# N-bounds5: a record that has expired, and is not yet deleted, hides its block

**How it showed.** The swarm fuzzer now ends each run with honest peers and a client, and wants an answer in 12 s. In its first run, a node that had a block's header, and whose slot then leapt past the retention, never got
that block, though every peer held it. A node that had never seen the header got it at once. A clock that leaps leaves such records for a whole retention, and a peer may hold the block under a lease.

**Cause.** The catalog took the holder's header for one that it knew, so no stand-in was made, but the record was too old to be fetched. If another header led to a stand-in, pieces under the old alias were refused.

**Fix.** Such a header is stale, as it would be with no record (`catalog/mod.rs`). Pieces under an alias that was announced earlier go to the fetch of their root, whether or not the record has expired (`transfers/twins.rs`).

**Test.** `a_record_that_has_expired_and_is_not_yet_deleted_…` in `swarm/tests/bounds.rs`, which fails without either half. It costs nothing.
