# N-disk10: two wiped nodes made each other ready

**Who found it.** A tester, in the attack on [L16](bug-L16-ready-before-custody-is-back.md)'s fix.

**How it showed.** Two validators of seven started with empty directories while cut off. Each was ready, with none of ten blocks.

**The cause.** One peer that knew of no block ended the survey.

**The fix.** A node with an empty directory and a key that is not new takes the chain for blank only if those who say so are over a third with it, by stake or by number, or are 16.

**Test.** `two_emptied_nodes_that_are_cut_off_do_not_make_each_other_ready`.

**What it cost.** With a third or fewer up, such a node is not ready until it hears of a block. It may sign as before.
