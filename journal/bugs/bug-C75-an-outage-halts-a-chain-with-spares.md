# C75: an outage halted a chain with rounds and spares

**Found by** the test of the fixes to signing.

**How it showed.** After 4 s without a network, no round was ever signed again.

**Cause.** Since S7's fix, a witness that a spare may have replaced did not count for three leeways of heights. No height passed without a block.

**Fix.** A witness names its gap's end in new messages, and still shows how far the chain has come. A process that has run throughout, and needs votes, ignores new gaps.

**Tests.** `witnesses_that_all_have_gaps_…` and `a_process_that_has_run_through_an_outage_…` in `crates/signing/tests/signer/gaps.rs`.

**Cost.** Two more messages. A process that starts inside the gaps of over a third still gives up the slots that it could have signed.
