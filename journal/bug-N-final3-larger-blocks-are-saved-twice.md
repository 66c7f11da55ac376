# N-final3: behind NAT, blocks over a lowered limit are saved twice (open)

**Who found it.** A tester, in the attack on the fix of [N-reach7](bug-N-reach7-too-few-links-vouch-for-a-block-over-the-limit.md), which by reading brought it.

**How it showed.** The limit was lowered below 60 retained blocks, and one of two validators with no address was emptied. It used 104 MB in place of 53. With 1,200 small blocks it was ready after 90 s in place of 33.

**The cause.** The other one lists every block over the limit through a third peer. They become strays, although links list their signed headers too.

**It is open.** No mend was tried. That fix stays, since it mends lost data.

**Test.** `known_issue_n_final3_…`, in `swarm/tests/errands.rs`, which is expected to fail.
