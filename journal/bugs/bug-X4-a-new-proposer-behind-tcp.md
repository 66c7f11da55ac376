# X4: a new proposer behind TCP's queue signs late

**How it showed.** A node 6 s old, with bulk TCP on its uplink, heard too few peers to sign for another 5 s. The checker counted 5 s for custody from the publish call, and broke P5c.

**The cause.** The guarantees say that a proposer must be ready, and that this can take longer than its turn on a choked link. The node would rather lose a turn than sign twice.

**What failed.** The checker was made to count such a proposer's deadlines from its signing. That hid the wait, and has been undone: every block is held to the publish call.

**Now.** That seed's block takes 0.9 s, and 60 other seeds break nothing. Test: `scenarios/links/new-proposer-behind-tcp.toml`.
With a second's queue on every uplink, P5c broke on 25 seeds of 25. That is R8 among the known issues. Test: `scenarios/known-issues/R8-a-new-proposer-behind-tcp.toml`.
