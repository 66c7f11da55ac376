# W189: a clock that steps back lets a proposer use a slot that it called unused

**Found by** the fourth test of the record.

**How it showed.** A reader was told *abandoned*. The wall clock of the proposer then stepped back by two slots, and the same process had a block certified in that slot.

**Cause.** `Parts::give_word` goes by the current slot, and signing never looks at the words that were given. This is W170 without a restart.

**Fix.** That of W170.

**Test.** `a_slot_that_was_passed_is_never_signed` in `crates/signing/tests/signer/passing.rs`, and its script.

**Cost.** None beyond it.
