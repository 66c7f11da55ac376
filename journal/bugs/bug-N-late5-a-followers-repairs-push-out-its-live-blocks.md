# N-late5: a follower's repairs push out its live blocks

**Who found it.** The test of the fixes for late blocks.

**How it showed.** At 64% load, a fifth of the live blocks took over 12 s after a cut of 20 s.

**The cause.** The fix of M24 gave repairs a quarter of the link, however far behind the live blocks were.

**The fix.** No repair begins at an upstream that is sending, and has a live block that is over 2 s old. In a full queue, clients get one more block at a time, where they got four a second.

**Tests.** `an_upstream_that_is_behind_with_live_blocks_…`.

**What it cost.** A follower that never catches up with its live blocks repairs nothing.
