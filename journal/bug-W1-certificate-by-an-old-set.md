# W1: a node certified by the stakes of an old set

**How it showed.** A node lost its disk, and with it the sets that its chain had given. It knew that it was outvoted, and still gave a certificate whose one signer had 1 of 301.

**The cause.** Being outvoted changed only `/readyz`.

**The fix.** A node that is outvoted or behind signs nothing, and makes no certificate of a block that it has signed. It keeps the receipts, and weighs them when it is in step again. A peer that goes by another set is no
witness for a node that starts, so there is no gap before the votes are counted, which in a large network takes many seconds.

**Test.** `an_outvoted_node_neither_signs_nor_certifies`.

**The cost.** A proposer whose chain gives it a set that has begun, before it gives it to the others, waits for them.

**What is left.** Such a proposer does not certify with over half of the stake, as is promised. Test: `known_issue_w1_…`.
