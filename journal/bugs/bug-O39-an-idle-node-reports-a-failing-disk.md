# O39: an idle node reported a failing disk long after it had room

**Found by** the test of operators' procedures.

**How it showed.** After a failed supply, a node with no block kept its fault, and its alert, until the next block.

**Cause.** Only a save ends the fault, and the probe needed a saved root.

**Fix.** With none, it names a fixed root. It saves no chunk and no claim.

**Test.** `a_node_with_no_block_tries_its_disk_again_after_a_failed_supply`.

**Cost.** None.
