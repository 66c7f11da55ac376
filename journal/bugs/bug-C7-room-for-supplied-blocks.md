# C7: the room for supplied blocks did not return, and one key could use it up

**How it showed.** A chain that had halted for want of a validator could supply it 400 of the 900 blocks that it had missed, and so stayed halted. One key
that asked for 400 real old roots left no room at any node, and one stranger did the same to followers.

**Cause.** A supplied block was served only from the disk, where it stays for the retention. That is counted in heights, and the room was first come, first served.

**Fix.** A block that finds no room on the disk is *lent* to the peers that want it: served from memory, under a stand-in that is forgotten with it after 5 s
without a request. Each loan counts against one asker, and a full room takes from whoever has most. A loan that this node turns out to need is kept as any block.
`supply` still gives `TooManySupplied`, since success means that the block is on disk for the retention.

Supplied blocks that a fast chain has left behind stay for their leases, and 800 of them filled the room again. That bound is now on their bytes, up to 4,096 blocks.

**Tests.** `a_halted_chain_with_no_room…`, `a_key_that_keeps_its_loans_busy…`, `a_loan_is_kept_once…` and a random mix, in `swarm/tests/stand_ins.rs`.
On real processes the validator now gets 900 of 900.

**Cost.** Up to three times the largest block of memory, which live blocks take back. A lent block is supplied again for each peer that asks later.

**A room of the chain's own.** Evicting supplied blocks would have broken what `supply` promises, so one key could still have the room filled in 25 s, and a chain that supplied unasked was refused
until it returned. Such blocks were given as much room again. The node tells the two kinds apart by counting: each `wanted` makes one later supply of its root an answer, so that asking twice does not
carry a block into the chain's room. A block that the chain has had to fetch since is its own. Tests: `no_peer_can_fill_the_room…` and the two after it.

A peer that has filled the first room, and asks for the very root that the chain is about to supply unasked, and that the node lacks, has that call taken for an answer. The calls are the same, so nothing can
tell them apart. The block is lent, and is kept once the chain has supplied it more often than it was wanted. A share for each asker was weighed, and falls to many keys.

**A second reader.** A loan also ended after 5 s while a follower was still fetching it, since only validators' requests counted as use. Each piece for a follower now renews it
(`a_loan_lasts_for_as_long_as…`).

**One room again.** Two rooms of four blocks a slot passed the promised bound on the disk. The chain cannot have all four whatever peers ask for: each block that is kept for a peer is promised, and takes a place. So the one room is now divided.
A block that a peer wants is kept while less than half of it is taken, and one that only followers want while less than a quarter is. Further ones are lent, as before. The chain has the rest: all 400 (where 100 slots are retained) if no peer
asks, and 200 whatever they do. That is twice what a block in every slot needs, and a live block needs none. What the chain has fetched does not count against it, until a restart.

The cost: a peer's blocks are lent after 200 and not 400, a follower's after 100 and not 200, and a chain whose peers have used their part is refused after 200 and not 400. No block is dropped sooner.
The test that was expected to fail is now `supplied_blocks_take_four_for_each_retained_slot_whoever_wants_them`. `no_peer_can_fill_the_room…` demanded 400 for peers and 400 more for the chain, which is the broken bound itself. It now demands exactly 200 and 200.

**What is left.** Blocks that peers want are refused, and only lent, from half of the room on, where G65 promised all of it. Test: `known_issue_c7_…`, which is expected to fail.

**Why no design keeps all three.** Let 100 slots be retained, and every block be of the largest size. In one slot, one key asks for 400 old blocks, and the chain supplies each. It then supplies one unasked.
The node cannot tell that key from an honest validator that is catching up, since they send the same. Say that it keeps p of the 400, and can then keep c of the chain's.

- G65 needs p = 400, and each success is a promise for 100 slots, so none of them can be evicted for the chain.
- That one key cannot stop the chain needs c ≥ 1, and c ≥ 100 for a block in each slot.
- The disk's bound needs p + c ≤ 400. G65 itself says that the 401st is refused.

So one of them must go. These were weighed, and none was built:

- *Peers use the idle half while that is safe.* It never is: a place is taken for a whole retention, and the chain may need it in the next moment.
- *Keep the further blocks, and evict them when the chain needs room.* `supply` must then not report success for them, which is what a loan is.
- *Count bytes, so that small blocks have 400 places and the chain 200 more.* That passes the promised count, and does nothing for large blocks.
- *A half for each key, or more for much stake.* One validator that is catching up is still refused at 201, and a few askers stop the chain.

Only the split is free, and to refuse a peer's block costs least, since its asker gets it all the same.
