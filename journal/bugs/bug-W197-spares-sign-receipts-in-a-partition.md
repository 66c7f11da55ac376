# W197: spares in a partition certify a block that their twins deny

**Found by** the fourth test of the record.

**How it showed.** Two of four validators had spares at the site of the proposer, which was cut off. The spares signed receipts, and the block was certified. On the other side, a ready validator said 404 of its header, and listed the slot as empty.

**Cause.** From the record: only headers need the grants of a key. A spare with none leaves standby and signs receipts, while its twin vouches in a quorum, so one key counts on both sides. With uneven stakes one spare is enough.

**Fix.** A spare, or a new host whose key is held elsewhere, gives peers no receipt until it has its grants.

**Test.** `a_spare_awaits_its_key_…` in `crates/signing/tests/signer/spares.rs`, and its script.

**Cost.** For a certificate, such a validator counts as offline until then: a few seconds for a spare, and up to 22 s for a new host after a crash.
