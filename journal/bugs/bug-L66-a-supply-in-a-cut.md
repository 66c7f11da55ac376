# L66: a supply in a cut was forgotten with the disk

**Found by** a reading of the code, and then on real processes.

**How it showed.** A cut-off validator confirmed a supply and lost its disk. It was ready without the block, which a peer had. A node that is in no set also confirmed supplies that nobody could fetch.

**Cause.** With no live keeper, a supply succeeded at once.

**Fix.** It waits up to 5 s for a keeper, and then fails with `catching_up`. The block stays pinned. [Two cases](../losses-that-remain.md#a-supply-in-a-cut-and-then-a-lost-disk) are exempt.

**Test.** `a_supply_fails_while_no_keeper_can_hear_of_it`.

**Cost.** A cut-off validator cannot vote for its own block, or for an old one, until a peer returns.
