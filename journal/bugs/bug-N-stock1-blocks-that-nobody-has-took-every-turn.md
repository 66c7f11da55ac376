# N-stock1: behind NAT, blocks that nobody has took the turns of those that a peer had listed

**Who found it.** Reading the code of the fix of [N-fill5](bug-N-fill5-one-try-decided.md).

**How it showed.** In a scripted network, a validator with no address was emptied. Another such had 24 supplied blocks, and nobody could give 40 other blocks. It was not ready after two minutes.
By reading, it would have been ready without the rest once 20 of those 40 came first in line, and the next wipe would have lost them.

**The cause.** Turns went in the order of roots, and began from the first again whenever a block came. The node gives up when none has come for 30 s, which is 20 turns.

**The fix.** A block that such a validator has listed has its turn first, and otherwise the one whose last turn is longest ago. A list that comes through a third peer now counts as news, as any other does.

**Test.** `so_it_does_beside_many_blocks_that_nobody_can_give`, in `swarm/tests/errands.rs`.

**What it cost.** Nothing.
