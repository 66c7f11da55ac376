# C125: a restart of all its peers cost a key with a spare its slot

**Found by** the test of [releases](../the-keys-own-word.md).

**How it showed.** It was C121 again, after clean stops.

**Cause.** The process went on under a new number, for which no vote was renewed.

**Fix.** An heir's votes are renewed too.

**Test.** `a_key_with_a_spare_keeps_a_told_slot_that_begins_while_…` in `crates/signing/tests/signer/returns.rs`.

**Cost.** None.
