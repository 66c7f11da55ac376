# S35: hosts that stopped while their spares were down signed beside them

**Found by** the second test of [releases](../the-keys-own-word.md).

**How it showed.** It was S31 again, with spares that had crashed and came back first.

**Cause.** A disk gave up its role only beside a spare that had just yielded.

**Fix.** A disk keeps its role then, but its spare [gains none](../handing-over-a-key.md) by the stop.

**Test.** `no_key_signs_on_both_sides_…` in `crates/signing/tests/signer/sites.rs`, and its script.

**Cost.** Two such spares that take over together wait while another validator is down.
