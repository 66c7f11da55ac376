# N-keep3: a block of a false slot stops every lease

**Who found it.** A tester, in the mend of L13.

**How it showed.** A node was supplied a block in a false slot, and restarted in the right one. Its chain supplied each block before its vote, and none of those
was ever deleted.

**The cause.** A block beyond the frontier was taken to show that all validators were replaying, so no height was counted until its slot came.

**The fix.** A new block of a live slot ends that doubt, since nobody publishes in a replay. Without new blocks only stand-ins wait, and those have a bounded
room.

**Tests.** `a_block_of_a_false_slot_does_not_stop_the_leases_of_a_chain_that_publishes`, in `swarm/tests/debts.rs`.

**What it cost.** If all validators replay together, a header that is new to the node, of the slot that it is replaying, also ends the doubt.
