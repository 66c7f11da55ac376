# N-use7: the blocks that an upstream fetched for a follower pushed each other out

**Who found it.** A tester.

**How it showed.** A follower asked for twelve old blocks of 16 MB at once, at an upstream with 50 Mbps. One or two came in 70 s, while the upstream downloaded 432 MB.

**The cause.** A search for a follower stands for 3 s, and the same root's next begins after 5 s. In between, its fetch counted as custody's, and made way for any root whose search stood just then.

**The fix.** Such a search stands for as long as its fetch is under way. All twelve came in 35 s, for 209 MB.

**Test.** `the_blocks_that_a_follower_asks_for_do_not_push_each_other_out`.

**What it cost.** A fetch that has begun for a follower is finished, even if the follower has gone.
