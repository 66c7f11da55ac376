# S18: another validator's spare let both twins sign

**Found by** the test of clients' records.

**How it showed.** Two of four validators had spares. A partition parted both pairs, and two blocks of one slot were certified.

**Cause.** The other validator voted on each side.

**Fix.** A process with a twin votes only on [evidence](../the-keys-own-word.md) that its twin does not, however long that takes. It moves a grant only if it has had that since the claim.

**Test.** `two_spares_do_not_take_over_in_a_long_partition` in `crates/signing/tests/signer`.

**Cost.** If two validators of four fail over while a third is down, neither signs until one of those hosts returns.
