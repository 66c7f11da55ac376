# L3: `supply` saves nothing

**How it showed.** `supply` answered 200 for a block that was 104 slots old, and a slot later no node had it. A block that was supplied before the node had been told the height went at the next.

**The cause.** "This root is held" was taken for "it will be kept from now". And what was saved had the node's own slot, which after a start is a guess.

**The fix.** `Swarm::supplying` decides. Nothing is saved if the block is whole under a [lease](bug-L11-a-wrong-clock-deletes-custody.md) that has a whole retention left, by the disk's count
too. A block of the current height is kept under its proposer's header, unless the chain has yet to tell this process a slot. Any other is saved again under a
[stand-in](bug-L2-custody-under-a-stand-in-goes-early.md). The driver spares it from deletion until the protocol has heard of the save.

**Tests.** `a_supplied_block_is_kept_although_it_was_held_before_or_the_slot_was_not_known`; in `swarm/tests/leases.rs`,
`a_block_that_is_supplied_is_kept_from_then_on_however_long_it_has_been_held` and `jumps_do_not_give_room_for_supplied_blocks_without_end`.

**What it cost.** Supplying an old block that is still held now takes a write, a sync and one of the places for supplied blocks, so it can fail with `TooManySupplied`.
A jump of the slot frees those places once, and not again until the leases end.

**A second reader tried** to make `supply` fail for a block that awaits a vote, and could. With the room used up by peers, it failed for a live block of the height before, and for any before the chain had told
the process a slot. A block that has a record in a live slot now needs no room: it is saved again in that slot, under a stand-in. Also, a block of the current height was taken to be kept, although the height had stalled for
500 s and its ten minutes were nearly over. It is now saved again, which costs a second copy if it is supplied more than the leeway after its save. Tests:
`a_live_block_can_be_supplied_although_peers_have_used_up_the_room` and `a_block_that_is_supplied_in_a_height_that_has_stalled_has_ten_minutes_from_then`.
