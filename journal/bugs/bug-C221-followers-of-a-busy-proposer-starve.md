# C221: the followers of a busy proposer starved

**Who found it.** The test of the fix for C211, which had caused it.

**How it showed.** One of eight validators on 10 Mbps proposed every 100 ms. Its followers on bulletins went to `no_upstream`, and those on tips fell 134 slots behind.

**The cause.** Followers got only the upkeep that validators left unused, and a proposer whose cap always binds leaves none.

**The fix.** Followers keep a quarter of the least rate of upkeep on their own links, and as much on those between validators.

**Tests.** `a_follower_keeps_a_share_beside_a_validator_that_takes_all_it_can`, and `tests/regressions/followers/test_busy_upstream.py`.

**What it cost.** Greedy followers can take up to half of a capped validator's 21 kB a second.

**The second cause.** The case on bulletins still failed on three busy cores. The author's share carries about 2.6 kB a second, and one copy of its log needs about 2.2, by arithmetic. It shared that evenly among up to four validators, so none had a whole log. Followers then moved to other validators, which began the log again.

**The second fix.** Validators get a log in the order of their requests. A follower keeps the source that is bringing it the most, and moves only the other. On three cores the followers were unready in 38 of 56 samples before, and in none after. Tests: `a_scarce_upload_keeps_one_copy_…`, `a_follower_keeps_the_source_…`.

The test of clients met the same cause with turns in rotation: a follower that started 18 s after the chain was never ready. It now takes 6 s. After 50 s of such a chain with the default retention, both this build and 0.2.0 took under 20 s, in one run each. Six followers of one busy proposer all stayed ready.
