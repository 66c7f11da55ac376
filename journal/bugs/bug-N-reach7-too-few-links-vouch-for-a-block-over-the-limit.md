# N-reach7: behind NAT, too few links vouched for a block over a lowered limit (narrowed)

**Who found it.** A tester, beside the fix of [N-fill4](bug-N-fill4-no-carrier-takes-a-block-over-the-limit.md).

**How it showed.** Three of four had no address, and all held three certified blocks. The limit was lowered. Emptying all in turn lost them, and one that had been down said *missing* of such blocks.

**The cause.** It takes over a third to vouch for such a block, and its one link was a quarter. The lists of those with no address left out published blocks. And one that all others had was not taken, as being safe.

**The fix.** Those lists have every block over the limit, and a node that has no address takes such a block even if it is safe. Both of the tester's cases pass.

**Tests.** `a_published_block_over_the_limit_outlasts_…` and the next, in `swarm/tests/errands.rs`.

**What it cost.** Such a node keeps a few blocks that it could have spared.

**What is left.** A block that it never had, and that was saved before it last stopped, is in none of its lists. If its link holds that itself, it sends no errand, and so brings no other witnesses.
That would need holders to sign a stand-in when asked, and errands for blocks that are held, which was not tried. Test: `known_issue_n_reach7_…`.
