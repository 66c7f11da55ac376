# M444: small blocks come at 40 a second at a follower, and if they were supplied (open)

**Who found it.** The test of limits, and the mending of [C213](bug-C213-a-backlog-of-small-blocks-is-slow.md).

**The cause.** By reading: a follower asks each upstream for the same 40 roots a second. A search for a root with no header asks every link, and each takes 40 questions a second.

**The fix.** None. Both rates keep within a peer's limit on requests. More needs a question for many roots, or dividing the roots among the links.

**Test.** `test_other_backlogs_of_small_blocks_…`, which is expected to fail.
