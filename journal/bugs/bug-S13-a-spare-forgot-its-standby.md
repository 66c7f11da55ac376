# S13: a spare that restarted said that it had missed nothing

**Found by** the test of the fixes to signing.

**How it showed.** An emptied proposer signed a certified slot again, as in S7.

**Cause.** The gap reached the disk only at a takeover.

**Fix.** A standby marks an open gap on the disk. The next active process there closes it.

**Tests.** `a_spare_that_restarts_remembers_…` in `crates/signing/tests/signer/gaps.rs`.

**Cost.** A start on a spare's disk counts as a takeover. A first process that returns after its spare has served still knows of no gap: marking its disk too would halt a chain that waits for its block, whenever all restart.
