# C123: validators that were restored together refused each other

**Found by** the test of [releases](../the-keys-own-word.md).

**How it showed.** Three of four came back from copies on new hosts, and none ever signed. The fix of S30 caused this.

**Cause.** Each took itself for a spare, and moved no grant.

**Fix.** A doubt holds up a move only if the voter or the asker has met a twin.

**Test.** `validators_that_are_restored_together_…` in `crates/signing/tests/signer/returns.rs`.

**Cost.** Copies can grant each other their keys in a partition, as empty directories can.
