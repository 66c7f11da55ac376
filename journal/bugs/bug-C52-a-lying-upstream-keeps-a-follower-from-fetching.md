# C52: a lying upstream keeps a follower from fetching

**Who found it.** The test of lying peers.

**How it showed.** A liar announced twelve made-up blocks and sent nothing. After 120 s the follower had 2 of 40 retained blocks.

**The cause.** All upstreams shared four places for repair.

**The fix.** Each upstream has its own places, and its own record of what it has been asked.

**Tests.** `an_upstream_that_announces_blocks_and_sends_nothing_…`.

**What it cost.** Upstreams may be asked for different old blocks at once, so a follower may have more of them in memory.
