# N-back10: an emptied leaver got nothing from validators behind NAT

**Who found it.** A tester.

**How it showed.** A leaver was kept running, and all were emptied in turn. Five certified blocks were lost.

**The cause.** It cannot dial a validator with no address, which does not dial a leaver. Only a node that had no address itself asked through a third.

**The fix.** A node outside the current set does so too, for the lists and [for the blocks](bug-N-back2-lost-blocks-were-not-sought-behind-nat.md).

**Test.** `so_does_a_published_block_and_so_does_a_leaver`, in `swarm/tests/errands.rs`.

**What it cost.** Such a leaver waits up to 4 s for one that is down. Only those that have shared a set with it are asked for lists.
