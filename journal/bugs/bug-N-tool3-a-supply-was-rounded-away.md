# N-tool3: a rolling restart with empty directories rounded a supply away

**Who found it.** A tester.

**How it showed.** With 5,000 slots retained, a block was supplied 60 slots after its own. After the restart it was deleted everywhere 4,948 slots after the supply.

**The cause.** A listed stand-in was skipped if the block was kept for as long but for a 32nd of the retention. That is within the spare heights only where 100 are retained.

**The fix.** With told slots, a proposer's header gets no such allowance against a stand-in.

**Test.** `so_it_does_if_that_adds_only_a_small_part_of_a_long_retention`, in `swarm/tests/inventory.rs`.

**What it cost.** An emptied node saves a block twice if its peers were supplied with it, also in its own slot.
