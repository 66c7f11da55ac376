# N-final3: behind NAT, blocks over a lowered limit were saved twice

**Who found it.** A tester, in the attack on the fix of [N-reach7](bug-N-reach7-too-few-links-vouch-for-a-block-over-the-limit.md), which by reading brought it.

**How it showed.** The limit was lowered below 60 retained blocks, and one of two validators with no address was emptied. It used 104 MB in place of 53. With 1,200 small blocks it was ready after 90 s in place of 33.

**The cause.** The other one lists every block over the limit through a third peer. They become strays, although links list their signed headers too.

**The fix.** An emptied node takes such a signed header as it does a link's, so it becomes a stray only if too few list it. The lister marks one whose block was supplied as a stand-in, as links do.

**Test.** `it_saves_blocks_over_a_lowered_limit_once`, in `swarm/tests/errands.rs`.

**What it cost.** Nothing. A node that has kept its disk still takes those of the slots that it missed as strays.
