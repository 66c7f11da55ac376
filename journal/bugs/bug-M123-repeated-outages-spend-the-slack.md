# M123: repeated outages spend the slack

**Open.**

**Found by** the test of [the window](../a-window-for-seeds.md).

**How it showed.** A proposer loses all its packets for 100 ms, five times within a second. Its 1 MB block then waits for the cap's end, at 6.2 s. Two such outages cost up to 2.2 s.

**Cause.** Each outage takes three quarters of the slack that is left, and the least window is k/16. With a smaller one, the block would hardly arrive before the cap ends either. Enough loss spends any finite allowance.

**Test.** `M123-five-outages-in-one-block.toml` is expected to fail.
