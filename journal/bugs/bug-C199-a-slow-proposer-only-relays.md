# C199: beside a colluding third, a slow proposer relays and does not send its own block

**Open.**

**Found by** the scenario `T6-a-third-colludes-at-half-load.toml`, once the packets of claims had changed its draws.

**How it showed.** The last proposer, with 12.5 Mbps, signed 4 ms into its slot. For the 9 s that were left it sent only relays and copies of earlier blocks. Nobody got the block, and it had no certificate.

**Cause.** `swell sim … --trace 28` shows it from 49.6 s on. The first 144 seeds leave at once, where k is 200. The node then relays 490 chunks of each earlier block, beginning with one that is about 10 s old, and the other seeds follow 8 s later.
The uplink goes by earliest deadline, and seeds pass overdue blocks only while there is no backlog. The liars subscribe, never say Stop and claim a backlog, so that queue probably is theirs. No fix was tried: it would change the order of every overload.

**Is it a regression?** Not known. With release 0.2.0 the slowest block of that seed takes 6.1 s. On seed 2 both builds keep every promise. No other seed was run.

**Test.** That scenario is expected to fail. `attacks/a-third-colludes-at-half-load.toml` is the same on seed 2, and must break nothing.
