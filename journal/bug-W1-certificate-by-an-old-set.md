# W1: a node certified by the stakes of an old set

**How it showed.** A node lost its disk, and with it the sets that its chain had given. It knew that it was outvoted, and still gave a certificate whose one signer had 1 of 301.

**The cause.** Being outvoted changed only `/readyz`.

**The fix.** A node that is outvoted or behind signs nothing, and makes no certificate of a block that it has signed. It keeps the receipts, and weighs them when it is in step again. A peer that goes by another set is no
witness for a node that starts, so there is no gap before the votes are counted, which in a large network takes many seconds.

**Test.** `an_outvoted_node_neither_signs_nor_certifies`.

**The cost.** A proposer whose chain gives it a set that has begun, before it gives it to the others, waits for them.

**What is left.** Such a proposer does not certify with over half of the stake, as is promised. Test: `known_issue_w1_…`.

**Tried.** It was also taken as enough if the others that are in its epoch hold over half of the stake (`confirmed_epoch`). That test then passed, as did the others of readiness and agreement. It was not kept, because of these two histories.
In both, nine have equal stakes in the set that the node knows. Three are silent, and five say that they are nine slots ahead, that they go by that set, and sign.

1. All of that is true. A certificate is owed within 5 s.
2. The chain has had a later set since before the block, in which the five have a tenth of the stake. The node has lost that set, and two of the five have lost it too or were never given it. The other three lie, and are a third of the old set.

The node gets the same messages at the same times, and has the same disk. So whatever certifies in the first gives a false certificate in the second, which is the bug above.
No share rules that out: the present one only needs one more honest validator to lack the set, and a node that nobody shows to be behind or outvoted has no sign of it at all.
