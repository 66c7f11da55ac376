# S34: a third spare let returning hosts sign beside their own

**Found by** the second test of [releases](../the-keys-own-word.md).

**How it showed.** It was S31 again, with the spare of the fourth validator at the returning site.

**Cause.** That spare's refusal counted as the fourth validator's answer.

**Fix.** Such a host votes only if no voter answers as a spare.

**Test.** `hosts_that_have_stopped_wait_…` in `crates/signing/tests/signer/returns.rs`.

**Cost.** None.
