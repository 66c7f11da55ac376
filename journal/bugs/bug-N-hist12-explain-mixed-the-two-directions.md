# N-hist12: `explain` subtracted bytes that had left from bytes that had come

**Who found it.** A random history (129162, `--also extras`), on a build that checks for overflow.

**How it showed.** That build's network thread panicked in `explain`. A release build gives a `carried_mbps` of some trillions instead.

**The cause.** A block's record notes the link's total of bytes at its first chunk and at its last. A proposer that fetched its own block again, having lost it,
had the uplink's total for the first and the downlink's for the last.

**The fix.** A record counts only the direction that its origin names, and begins anew when it gets one.

**Test.** `a_proposer_that_fetches_its_own_block_again_still_tells_how_it_left`, in `swarm/tests/explaining.rs`.

**What it cost.** Nothing.
