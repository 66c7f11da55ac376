# S32: a large set's backup signed once it was restarted

**Found by** the test of [releases](../the-keys-own-word.md).

**How it showed.** It was S28 again, after a second start.

**Cause.** The disk forgot that it was a copy.

**Fix.** It counts as new until it has had the key for the current slot.

**Test.** `in_a_large_set_a_copy_heeds_…` in `crates/signing/tests/signer/returns.rs`.

**Cost.** None.
