# N-run11: a later round of the current height was not refilled

**Who found it.** A tester.

**How it showed.** The chain waited in round 2, and each emptied node's own chain began again at round 0. A rolling restart lost that height's certified block.

**The cause.** The refill ended at the node's own slot, and peers in a later round are not ahead.

**The fix.** Peers [list what they owe](bug-L16-ready-before-custody-is-back.md), and a block of a slot that has yet to be named is fetched under a stand-in.

**Test.** `a_block_of_a_round_that_the_nodes_own_chain_has_yet_to_reach_comes_back`, in `swarm/tests/inventory.rs`.

**What it cost.** Nothing more.
