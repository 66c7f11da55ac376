# N-time1: publishing a block again delays its proposer's next

**How it showed.** In search seed 6306884 a client published the last slot's block again. The same proposer's next block, 3 s later, took 3.4 s at every receiver; in other draws, up to 8.8 s (simulated).

**Cause.** The first transfer had been retired, so a new seeder began. Its certifier had already said that the block had spread, and says so only once. The seeder therefore sent the block again to nodes that had it.
Each useless piece put the proposer in debt, which cut its grants to a thirty-second.

**Fix.** A publish tells the seeder at once if the block has spread.

**Test.** `a_block_that_has_spread_is_not_seeded_when_it_is_published_again`, and `faults/an-old-block-is-published-again`. With the other changes of T7, 2 of that scenario's 60 seeds miss 2 s, against 11, and none a certificate, against 4.

**Cost.** None. Nodes that have lost such a block fetch it, as they do when it is published again a slot later.
