# C205: behind withholding providers, one slow validator can be late for a third of the blocks

**Open. Whether it is a regression is not known.**

**Found by** CI.

**How it showed.** A third of 36 validators withhold and feign load, in slots of 150 ms. On the test's seed, one validator on 10 Mbps is late for 34% of the blocks, by up to 5.4 s. That breaks P2a, with 14 of 1,035 pairs. Every block arrives.

| seeds 1 to 24, simulated | fail | slowest p99 from block 15 on, but for seed 1 | on seed 1 |
|---|--:|--:|--:|
| release 0.2.0, and for seeds 2 to 12 a later build without the claims | 0 | 0.94 to 1.86 s | 1.27 s |
| with the claims | 1 | 0.75 to 1.77 s | 2.38 s |

**Cause.** Not found. The first build with the claims still passed, with 1.26 s, and a later one fails. The other seeds are no slower, which suggests a rare draw that the release could have too. One failure in 24 against none does not show that.

**Fix.** None was tried. The test keeps its seed and limits, and is expected to fail.

**Test.** `known_issue_a_slow_validator_behind_withholders_is_late`, which requires every check but P2a.

**Cost.** The fix of [N-narrow3](bug-N-narrow3-a-backlog-hides-mute-providers.md) is now guarded by the same run on seed 2. That seed has not been seen to fail without the fix.
