# N-late3: the checker charges a proposer for a long refill

**Who found it.** The test of stress, in the simulator.

**How it showed.** 20 s after a blackout of five minutes, a proposer seemed to send six times its cap.

**The cause.** The checker took all bytes on the proposer's link for its block, once a returning node had had 12 s to refill.

**The fix.** While a node that was away acknowledges old blocks, the checker takes the proposer's own count, as it did in those 12 s. That count must still agree with the link's.

**Tests.** `custody/a-long-refill.toml`, which had seven such alarms.

**What it cost.** Nothing. The product is unchanged.
