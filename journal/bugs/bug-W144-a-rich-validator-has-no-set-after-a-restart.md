# W144: a rich validator verifies by no outrun set

**Found by** the test of the fixes to sets and clients.

**How it showed.** W118 remains at a validator with over two thirds of the stake.

**Cause.** Its peers cannot make up the third that must name the set.

**Fix.** Peers also confirm a node's past sets if they make a quorum with it, and hold over a third of the others' stake. A doubt still takes over a third of all stake.

**Test.** `a_restarted_rich_node_verifies_by_a_set_that_the_chain_has_outrun`.

**Cost.** None.
