# W197: spares in a partition certify a block that their twins deny (open)

**Found by** the fourth test of the record.

**How it showed.** Two of four validators had spares at the site of the proposer, which was cut off. The spares signed receipts, and the block was certified. On the other side, a ready validator said 404 of its header, and listed the slot as empty.

**Cause.** From the record: only headers need the grants of a key. A spare with none leaves standby and signs receipts, while its twin vouches in a quorum, so one key counts on both sides. With uneven stakes one spare is enough.

**Test.** `tests/bugs/ledgers/spares_in_a_partition_certify_a_block_that_their_twins_deny.py`, which is expected to fail.
