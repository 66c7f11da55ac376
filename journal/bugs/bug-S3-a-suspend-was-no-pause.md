# S3: a host that woke from a suspend signed its spare's slot

**Found by** the test of field conditions.

**How it showed.** The spare had taken over and had a certificate. The first host woke, and signed other bytes.

**Cause.** The protocol's clock stood still during a suspend, so no lease ran out.

**Fix.** That clock now counts suspends. [Votes](../votes-for-slots.md) also stop a process whose clocks have all stood still.

**Tests.** `the_protocols_time_includes_a_suspend` in `crates/node/src/clock.rs`, and `a_process_whose_clocks_all_stood_still_…` in `crates/signing/tests/signer/takeovers.rs`.

**Cost.** None beyond that of a pause.
