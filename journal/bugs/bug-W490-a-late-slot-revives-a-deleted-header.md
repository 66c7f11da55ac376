# W490: a slot that was told late revived a deleted header

**Found by** the nightly case of [W153](bug-W153-a-raised-retention-revives-deleted-headers.md), on a slow host.

**How it showed.** All nodes restarted with a raised retention, and met for 1.4 s before the chain told them its slot. The status then named the deleted block of slot 1 in `unobtainable_roots`.

**Cause.** A witness's header became a claim if it was among the last 100 slots. Those were counted from the process's own slot, which is a low guess until the chain tells one.

**Fix.** They are counted from the highest slot that the disk has reached, if that is later. The rule moved from the swarm to `Custody::on_header`.

**Test.** `test_a_raised_retention_reports_no_expired_block_as_lost`, whose chain now always waits for 3 s.

**Cost.** After a replay or a false jump, such a header comes only with the peers' lists. An emptied disk has reached no slot, so it can still name such a block until that expires again.
