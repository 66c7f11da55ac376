# W93: a follower behind a leaver denies recent blocks

**Who found it.** The test of the fixes to lists.

**How it showed.** It gave 404 for blocks that were certified four slots before.

**The cause.** Only the configured keys decided whether a follower hears blocks live.

**The fix.** Each list says if its sender hears of blocks only from lists. A follower with only such live upstreams reads them before it answers a client or a follower.

**Tests.** `a_follower_behind_a_leaver_reads_lists_before_it_answers`.

**What it cost.** A round trip for each such hop.
