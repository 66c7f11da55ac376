# N-run3, N-use3: the peers of an emptied node had too little stake to be believed

**Who found it.** Two testers.

**How it showed.** With rounds, a rolling restart with empty directories lost all 20 blocks if one validator had 70% of the stake, or if most of it was offline or behind NAT.

**The cause.** A header of an unnamed round needed a third of all stake, and was otherwise dropped without a word.

**The fix.** Peers [list what they owe](bug-L16-ready-before-custody-is-back.md). A third of the validators will do too, and what fewer list is fetched under a stand-in.

**Test.** `so_they_do_at_a_validator_that_has_most_of_the_stake` and `blocks_that_were_supplied_to_one_node_outlast_its_disk`, in `swarm/tests/inventory.rs`.

**What it cost.** A block that is fetched under a stand-in has no header at that node.
