# N-custody7: blocks that were supplied in a false future kept their room

**How it showed.** Scripted. A node's clock was far ahead while 400 blocks were supplied. After it had been put right, and a retention had passed, every further supply was still refused.

**Cause.** A stand-in has the node's own slot, and a block is deleted only when its slot has expired. Such blocks thus counted as retained until the false slot had really come and gone.

**Fix.** They count with those that a jump has left behind, which have as much room again. Eleven leaps filled that too, so with slots by the clock they are now deleted when their leases end (`Output::Discard`).
That shortens no custody, whether the clock was wrong then or is now: a lease is a whole retention of running time. The store forgets the block, and its segment goes when the others in it have.

**Tests.** In `swarm/tests/leases.rs`, `the_room_for_supplied_blocks_returns_after_many_leaps` and `a_block_that_was_supplied_in_a_false_future_…`; `a_block_that_is_discarded_…` for the store, and
`a_block_that_was_supplied_while_the_clock_was_ahead_leaves_the_disk` for a real node.

**Cost.** One more output for a driver. A receipt or a listing under such a stand-in names a slot that the block does not live to see.

**What is left.** Told slots (`known_issue_n_custody7_…`). Take two nodes that were supplied a block in height 1,000,000, and restart in height 50. One chain was wrong about the first height. The other was right,
has halted there, and all its nodes are replaying from a snapshot. Both nodes have the same disk and hear the same, and the second owes the block until height 1,000,100. So neither may delete it
(`a_block_of_a_height_that_a_replay_has_yet_to_reach_…`). Told slots go back only at a restart, so each such mistake takes one.
Blocks that a proposer signed in a false future also stay until their slots expire. They take no room from supplied ones.
