# X4: the checker blamed a new proposer that the guarantees excuse

**How it showed.** A node 6 s old, with bulk TCP on its uplink, heard too few peers to sign for another 5 s. The checker counted 5 s for custody from the publish call, and broke P5c.

**The cause.** The guarantees say that a proposer must be ready, and that this can take longer than its turn on a choked link. The node is right to wait: it would rather lose a turn than sign twice.

**The fix.** The checker counts a block's deadlines from its signing, but only if the scenario puts bulk traffic on the proposer's link, and no later than 12 s after that process started. Every other proposer is held to the call, as before.

**Test.** `scenarios/links/new-proposer-behind-tcp.toml`.
