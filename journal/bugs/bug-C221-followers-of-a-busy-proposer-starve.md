# C221: the followers of a busy proposer starved

**Who found it.** The test of the fix for C211, which had caused it.

**How it showed.** One of eight validators on 10 Mbps proposed every 100 ms. Its followers on bulletins went to `no_upstream`, and those on tips fell 134 slots behind.

**The cause.** Followers got only the upkeep that validators left unused, and a proposer whose cap always binds leaves none.

**The fix.** Followers keep a quarter of the least rate of upkeep on their own links, and as much on those between validators.

**Tests.** `a_follower_keeps_a_share_beside_a_validator_that_takes_all_it_can`, and `tests/regressions/followers/test_busy_upstream.py`.

**What it cost.** Greedy followers can take up to half of a capped validator's 21 kB a second.

**What is left.** The case on bulletins still fails where its ten nodes share three busy cores, with a share of a quarter or of a half. On eleven cores it passes, and there the follower stayed ready without the fix too. So only the case on tips shows the fix.
