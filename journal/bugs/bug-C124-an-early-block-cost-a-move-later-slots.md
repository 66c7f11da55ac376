# C124: an early block cost a clean move later slots

**Found by** the test of [releases](../the-keys-own-word.md).

**How it showed.** A node published one slot early, and moved. It refused the whole leeway.

**Cause.** The release named all that could have been signed.

**Fix.** It ends with the slot that was signed.

**Test.** `a_release_after_an_early_block_…` in `crates/signing/tests/signer/returns.rs`.

**Cost.** None.
