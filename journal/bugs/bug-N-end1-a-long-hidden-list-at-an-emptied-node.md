# N-end1: a long list from behind NAT hid the supplied blocks from an emptied node

**Who found it.** A tester, in the fix of [N-final4](bug-N-final4-a-long-hidden-list-hides-supplied-blocks.md). Like that, it came with N-reach7's fix.

**How it showed.** The limit was lowered below 1,000 retained blocks, with 150 ms each way. An emptied validator with no address was ready after 94 s with none of ten supplied blocks. Emptying their holder then lost them.

**The cause** (by reading). N-final4's fix spares the list's time only for blocks that the asker knows. An emptied node takes headers over the limit only once all lists have ended.

**The fix.** The time is also spared for a header that so many have listed that one is honest. And in an emptied node's first ten minutes it is spared for any block over the limit, since the lister may be its only holder.

**Tests.** `nor_does_it_at_an_emptied_node` and the two after it, in `swarm/tests/errands.rs`.

**What it cost.** A liar with no address can keep an emptied node that has none waiting for its list for eleven minutes, and not one, and strays are fetched only then. It could do as much with strays.
