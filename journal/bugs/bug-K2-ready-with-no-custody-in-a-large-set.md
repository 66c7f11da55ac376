# K2: a wiped node of a large set was ready with no custody

**Found by** the test of large sets.

**How it showed.** Among 200, with 45% behind NAT and 30% offline, it had no chunk and named nothing.

**Cause.** Over a third must list a block that the node cannot judge. It asked only 128 validators, offline ones included.

**Fix.** If over a third of the peers that were read list such a block, the round asks every validator that has an address. If that is not enough, the status names the block.

**Tests.** `a_wiped_node_of_a_large_set_asks_everybody_…` in `crates/custody/src/tests/lists.rs`.

**Cost.** Such a refill can dial the whole set, at 4 to 16 a second.
