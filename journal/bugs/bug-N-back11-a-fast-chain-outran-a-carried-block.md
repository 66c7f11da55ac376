# N-back11: a fast chain outran the blocks that were carried between validators behind NAT

**Who found it.** A tester.

**How it showed.** While the chain told 400 slots a second, a validator with no address called a block missing that another such one held. Emptied, it was ready with none of 10.

**The cause.** A carried block is a loan under a stand-in, which has no lease. Its slot expired before the asker could draw it.

**The fix.** For 24 s it outlasts its slot, as a block does that a client waits for.

**Test.** `a_fast_chain_does_not_outrun_a_block_that_is_being_carried`, in `swarm/tests/errands.rs`.

**What it cost.** Nothing: loans have their room as before.
