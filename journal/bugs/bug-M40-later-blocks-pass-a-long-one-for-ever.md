# M40: later blocks pass a long one for ever (narrowed)

**Who found it.** [Random scenarios of lasting load](../backlogs-under-load.md), in the simulator.

**How it showed.** With several proposers, uneven blocks and 65 to 80% load, long blocks took 30 s at the slowest validators. It needed no fault.

**The cause.** A block of over 1.5 shares goes behind all others, also behind those that come later. That had no end.
And a queued block asks for nothing. One whose lanes had sent all their quota held 10,774 of 10,855 chunks for 14 s, until it became old.

**The fix.** After 6 s no later block passes it, unless the links are full or need over 2 s for it. Such blocks get half of the time at most. And a block that is 3 s old and has gained nothing for a second is not queued, unless an earlier one gains.

**Test.** `later_blocks_do_not_pass_a_long_one_for_ever`. Its slowest pair took 19 s, and takes 10 s.

**What it cost.** The blocks that now wait for it are late instead. In seven of eight such runs, the pairs that miss their deadline rose by 8 to 73%. Those runs missed the p99 before too.

**Attacked, and mended.** At first all late blocks moved up whenever the load was under 100%. A flood that just filled the links then made honest blocks take 9 s, where they had taken 0.7 s.
They now take 1 s. Test: `a_flood_that_just_fills_…`.

**What is left.** Long blocks that come together can overfill a slow minority for over 12 s, and a minority cannot have blocks refused. Test: `known_issue_m40_…`, which took 29 s and takes 23 s.
