# W161: a replaced disk had no set for a longer retention's certificate

**Found by** the test of the operator's tools.

**How it showed.** After a lowered retention and a new epoch, the node said `no_validator_set` of a block that it held.

**Cause.** It let the set go while its ledger was empty, and forgot that peers had named it.

**Fix.** A node keeps its peers' words on past sets. When a list brings an older owed block, it reads the named sets from its disk again.

**Test.** `a_wiped_node_reads_the_set_of_a_block_that_a_longer_retention_still_owes`.

**Cost.** None.
