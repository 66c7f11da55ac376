# C213: a backlog of small blocks comes at under 100 a second (open)

**Who found it.** The test of limits.

**How it showed.** Of 1,900 gets of 1 kB each, over 500 had no block after 12.5 s.

**The cause.** By reading: a plan starts as many fetches as a slot has proposers, and runs every 10 ms.

**The fix.** None yet. It belongs with giving old blocks one queue.

**Tests.** `test_a_backlog_of_two_megabytes_comes_within_12_s`, which is expected to fail.
