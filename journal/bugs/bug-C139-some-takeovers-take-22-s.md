# C139: some takeovers take 22 s (open)

**Found by** a comparison with the promises.

**How it showed.** A spare is promised a few seconds. One that has not met its twin takes 22 s after a crash, and so do three of four that take over together.

**Cause.** The old host may be cut off, and may sign until its leases end.

**Why it is open.** An idle link has a packet every 12 s, so a shorter lease needs more packets on all of them, under the upload cap. Without leases, S16 returns.

**Test.** `known_issue_slow_takeover_…` in `crates/signing/tests/signer/spares.rs`.
