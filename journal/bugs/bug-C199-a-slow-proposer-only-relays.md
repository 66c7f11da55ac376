# C199: beside a colluding third, a slow proposer relays and does not send its own block

**Open.**

**Found by** the scenario `T6-a-third-colludes-at-half-load.toml`, once the packets of claims had changed its draws.

**How it showed.** The last proposer, with 12.5 Mbps, signed 4 ms into its slot. For the 9 s that were left it sent only relays and copies of earlier blocks. Nobody got the block, and it had no certificate.

**Cause.** Not found. `swell sim … --trace 28` shows it from 49.6 s on. The block did not wait for claims.

**Is it a regression?** Not known. With release 0.2.0 the slowest block of that seed takes 6.1 s. On seed 2 both builds keep every promise. No other seed was run.

**Test.** That scenario is expected to fail. `attacks/a-third-colludes-at-half-load.toml` is the same on seed 2, and must break nothing.
