# W250: a refilling node denied the blocks that it had confirmed

**Who found it.** The record of clients under faults, the test of limits and the test of disks, each by itself.

**How it showed.** On an emptied or restored disk, gets ended in `missing` while `/readyz` said `refilling`, `/custody` gave an empty list, and a chunk gave 404.

**The cause.** The rule for *missing* asked only whether the node knew the slot and the set. Peers were already told "unsure" in that state, and clients were not.

**The fix.** `Custodian::may_have_lost` is the one rule for gets, the `Missing` event, chunks and `/custody`. [The decision](../ask-again-while-refilling.md) has its parts.

**Tests.** `tests/regressions/answers/test_while_refilling.py`, and `a_node_that_may_have_lost_a_block_says_ask_again_in_place_of_missing`.

**What it cost.** A process that has not yet read its peers' lists calls nothing *missing*, so with no quorum it says "ask again" until one is back.
