# N-audit12: a block that was supplied just after a late fetch was left out of `/custody`

**How it showed.** In the audit of 9b3f535, with slots by the clock. A node fetched a block that was 87 slots old, and its chain supplied it 0.6 s later. Once the block's own slot had expired,
`/custody` gave an empty list, though the block and its chunks were still served. Nothing was lost.

**Cause.** The lease from the fetch had a whole retention left, so `supply` saved nothing. But by the clock such a block is listed only while its own slot is retained.

**Fix.** A supply does without a save only if the block will also be listed for a retention. Otherwise it gets a stand-in, as one that is supplied a few seconds later always did.

**Test.** `a_block_that_is_supplied_just_after_a_late_fetch_…` in `crates/protocol/src/swarm/tests/leases.rs`.

**Cost.** One more save for such a block, and a place in the room for supplied blocks.
With short slots by the clock that also holds for any block that is supplied over four slots late, and no longer only for one that is about 3 s late. With slots of 100 ms and the default retention, a chain that supplies each block
0.5 s late fills the 4,096 places in about 7 minutes (scripted). Its live blocks are still taken, but an old one then gets `TooManySupplied`.
