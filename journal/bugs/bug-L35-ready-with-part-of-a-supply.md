# L35: a node with a part of a supplied block is ready

**Who found it.** The test of the store.

**How it showed.** After a cut tail, or a restart during a refill, a node was ready and named nothing. Wiping the other holder lost the block.

**The cause.** Readiness waited for a pin only if the ledger lacked it, or the disk had lost all of it.

**The fix.** It waits for every pin that a start finds, or a loss leaves, with under k chunks.

**Tests.** `a_node_with_a_part_of_a_supplied_block_waits_for_the_rest`.

**What it cost.** If nobody has the rest, readiness comes about 12 s later, and the status names the block.
