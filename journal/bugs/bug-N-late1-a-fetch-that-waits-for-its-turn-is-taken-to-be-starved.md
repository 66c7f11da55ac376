# N-late1: a fetch that waits for its turn is taken to be starved

**Who found it.** The trace of `faults/region-returns`, which passed by under 20 ms.

**How it showed.** A node with eight old blocks to fetch asked many holders for the same chunks, over a link that was full.

**The cause.** An overdue fetch that gained little in 600 ms began a rescue, even if it had had no window for most of that time.

**The fix.** Only the time counts in which it asks, or could ask. The slowest node now takes 1.39 times its floor, where it took 1.50. So the rules of [N-narrow4](bug-N-narrow4-a-returning-node-holds-up-the-next-block.md) need no limit on slots.

**Tests.** `a_fetch_that_has_only_waited_for_its_turn_is_not_starved`, and the scenario, which fails without this fix and that limit.

**What it cost.** Behind a liar's decoys, a rescue begins up to 600 ms later.
