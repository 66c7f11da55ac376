# C213: a backlog of small blocks comes at under 100 a second

**Who found it.** The test of limits.

**How it showed.** Of 1,900 gets of 1 kB each, over 500 had no block after 12.5 s.

**The cause.** A plan started as many fetches as a slot has proposers, and ran every 10 ms. And each root took up to eight of the 200 questions a second.

**The fix.** A plan starts what the downlink carries in a tick. In a backlog that is coming, [a small block is sought at one peer](../one-line-for-old-blocks.md#small-blocks), and refunds its question.

**Tests.** `a_backlog_of_small_blocks_comes_…` and `test_a_backlog_of_two_megabytes_comes_within_12_s`.

**What it cost.** In such a backlog, a block that the first peer lacks is found 0.3 s later.
