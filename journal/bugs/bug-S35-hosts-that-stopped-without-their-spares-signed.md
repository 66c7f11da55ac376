# S35: hosts that stopped while their spares were down signed beside them

**Found by** the second test of [releases](../the-keys-own-word.md).

**How it showed.** It was S31 again, with spares that had crashed and came back first.

**Cause.** A disk gave up its role only beside a spare that had just yielded.

**Fix.** It does so unless its spare has stopped cleanly.

**Test.** `hosts_that_have_stopped_wait_…` in `crates/signing/tests/signer/returns.rs`.

**Cost.** Two such hosts that restart together wait while another validator is down.
