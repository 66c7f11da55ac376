# S14: a witness that returned after its spare said that it had missed nothing

**Found by** the test of the fixes to signing.

**How it showed.** An emptied proposer signed a certified slot again, with everybody up.

**Cause.** Nothing on the first disk showed that the spare had been the witness.

**Fix.** A disk notes that its process has met a twin. The next process testifies only once its [grants](../grants.md) show whether another has had the key, and has a gap if so.

**Tests.** `a_witness_that_has_had_a_spare_…` in `crates/signing/tests/signer/grants.rs`.

**Cost.** Such a node is no witness until it has a quorum.
