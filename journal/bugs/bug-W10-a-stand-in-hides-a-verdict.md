# W10: a stand-in hid a verdict, and kept a block from going live

**How it showed.** A client asked for a root before its proposer was named, or a peer sent a stand-in just before the block. The chain then got
`announced` and never `available`, for 3 blocks of 3. In the second case the node also relayed next to nothing: 0.2 times the block, against 1.2.

**Cause.** A verdict under a stand-in is not reported, since its slot is not the block's. The proposer's header then took over the same record, whose
verdict was no longer the first. A block went live only if nothing was being fetched under its name. And the catalog took any unscheduled header with a
stand-in's name for known, so an early announcement was dropped and never judged again.

**Fix.** A header is judged as if no stand-in were there. An early announcement whose pieces are taken by name stays held, at a follower too. A record knows
whether its verdict has been reported, and a stand-in's verdict is reported for every accepted header of its root, then or later. A header that takes a
stand-in's place gives its transfer the new label, and makes it live in whatever state it is. A fetch by name goes on beside the lanes. The header is also saved,
in a batch with no chunks, or a restart would bring the stand-in back. That costs a sync, and earlier releases ignore it.

**Tests.** `a_verdict_under_a_stand_in_is_reported_once…` and `a_block_is_relayed_under_its_own_header…` in `swarm/tests/stand_ins.rs`. On real processes the
event now comes for 3 blocks of 3, and the victim relays 1.27 times the block.

**Cost.** While such a fetch and the lanes both run, some chunks come twice.

**A block whose own header never comes** had no event, since `available` and `invalid` name a slot. It now raises the new event `verdict`, with its root and `valid`
(`a_block_whose_own_header_never_comes…`). `available` with the stand-in's slot would have told readers a slot that is not the block's, and one with no slot would have broken those that read it.
A Rust `match` on every kind of event needs one more arm.

**A root that is published again** is fetched under its latest slot. Random runs of real nodes showed a follower, and a validator with a full disk, that heard `announced` for the earlier slot, and
`available` only for the later. A verdict is now reported for every earlier slot in which this process has announced the root (`a_verdict_is_reported_for_each_earlier_slot…` in `follower/tests.rs`).

**Not done.** Letting every fetch by name go live would have put the blocks that a lagging node fetches ahead of the ones that are really flowing.

**A second reader** stopped the relaying with the proposer's real header. A peer sent it early, to a node whose client had waited over 2 s, which took the block
to have passed and fetched it by name. Such a block now goes live if a peer that was not asked for it announces it, while its slot is current and the node
does not lag (`a_block_is_relayed_though_a_peer_offered_it_first…`).

**A third reader** found that an invalid block with only a `verdict` event was not counted in `swell_blocks_total`, and so raised no alert (`an_invalid_block_is_counted_though_it_has_no_slot`).
It is counted again if its header comes.
