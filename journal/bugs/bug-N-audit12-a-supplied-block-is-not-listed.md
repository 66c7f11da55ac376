# N-audit12: a block that was supplied just after a late fetch was left out of `/custody`

**How it showed.** In the audit of 9b3f535, with slots by the clock. A node fetched a block that was 87 slots old, and its chain supplied it 0.6 s later. Once the block's own slot had expired,
`/custody` gave an empty list, though the block and its chunks were still served. Nothing was lost.

**Cause.** The lease from the fetch had a whole retention left, so `supply` saved nothing. But by the clock such a block is listed only while its own slot is retained.

**Fix.** A supply does without a save only if the block will also be listed for a retention. Otherwise it gets a stand-in, as one that is supplied a few seconds later always did.

**Test.** `a_block_that_is_supplied_just_after_a_late_fetch_…` in `crates/protocol/src/swarm/tests/leases.rs`.

**Cost.** One more save for such a block, and a place in the room for supplied blocks.

**The fix's own bug.** With short slots by the clock that also held for any block that was supplied over four slots late, where it had taken about 3 s. With slots of 100 ms and the default retention, a chain that supplied each block
0.5 s late filled the 4,096 places in about 7 minutes (scripted), and an old block then got `TooManySupplied`.

Such a block's lease already lasts a leeway beyond the retention, and only the listing ended after four slots. So a block that has a lease is now listed for the leeway too, up to an eighth of the retention.
That takes no state, so it holds after a restart, and nothing is kept for longer. Where the eighth is the less, under 240 slots are retained, and a stand-in in each takes a quarter of the room.
With slots of over 0.6 s nothing changes. Test: `with_short_slots_a_live_block_is_supplied_without_taking_room_…`.

At first a peer's word counted for the leeway too, so one that was 9 slots late, and not 17, had a block listed beyond the 120 slots that the conformance suite allows. With slots of 100 ms on a busy machine that broke its check 5c.
A peer's word now counts as it did before. The cost: a node that restarts within that leeway with its clock ahead gives 503 for the block, and still serves it (L11).
Tests: `with_short_slots_a_late_word_of_a_peer_…`, and `with_short_slots_a_supplied_block_outlasts_a_restart_or_a_leap_…`.
