# N-keep3: a block of a false slot stops every lease

**Who found it.** A tester, in the mend of L13.

**How it showed.** A node was supplied a block in a false slot, and restarted in the right one. Its chain supplied each block before its vote, and none of those
was ever deleted.

**The cause.** A block beyond the frontier was taken to show that all validators were replaying, so no height was counted until its slot came.

**The fix.** New blocks in as many live slots as are retained end that doubt, if it rests on stand-ins alone. Without new blocks only stand-ins wait, and those
have a bounded room. At first any one new block ended it, which [lost data](bug-N-again4-one-header-made-a-replay-count.md).

**Tests.** `a_supply_in_a_false_slot_does_not_stop_the_leases_of_a_chain_that_publishes`, in `swarm/tests/debts.rs`.

**What is left.** A block that was signed in a false slot looks just like the newest of a chain that replays, and still stops the leases. Test: `known_issue_n_keep3_…`.
