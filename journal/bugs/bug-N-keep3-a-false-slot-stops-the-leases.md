# N-keep3: a block of a false slot stops every lease

**Who found it.** A tester, in the mend of L13.

**How it showed.** A node was supplied a block in a false slot, and restarted in the right one. Its chain supplied each block before its vote, and none of those
was ever deleted.

**The cause.** A block beyond the frontier was taken to show that all validators were replaying, so no height was counted until its slot came.

**The fix.** New blocks in as many live slots as are retained end that doubt, if two thirds of the stake say that they have no later block. In a replay of all they have one.
If all were told the false slot, and have only stand-ins of it, it ends after four retentions of new blocks: that is a chain, and no replay.
At first any one new block ended it, which [lost data](bug-N-again4-one-header-made-a-replay-count.md).

**Tests.** `a_block_of_a_false_slot_does_not_stop_the_leases_of_a_chain_that_publishes` and the one after it, in `swarm/tests/debts.rs`.

**What is left.** If over a third of the stake are down or have a *signed* block of the false slot, supplied blocks stay until it comes. That cannot be told from a replay, and the debt wins.
Test: `known_issue_n_keep3_…`.
