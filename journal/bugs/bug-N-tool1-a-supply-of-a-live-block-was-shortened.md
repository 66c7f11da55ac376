# N-tool1: a rolling restart with empty directories shortened the supply of a live block

**Who found it.** A tester.

**How it showed.** With short told slots, a block was supplied 26 slots after its own. After the restart it was deleted everywhere 82 slots after the supply.

**The cause.** Such a supply is saved under the block's own slot. It was listed as the proposer's block alone, whose lease counts no heights.

**The fix.** It is also listed as a stand-in. With told slots, a proposer's header does for a stand-in only if its own slot lasts as long.

**Test.** `so_does_that_of_a_block_that_is_still_live`, in `swarm/tests/inventory.rs`.

**What it cost.** An emptied node saves such a block twice, as it had before.
