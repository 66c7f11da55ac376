# C133: an early block cost a young chain later slots

**Found by** the second test of [releases](../the-keys-own-word.md).

**How it showed.** It was C124 again, in a chain's first slots.

**Cause.** The release named the block by the slot a leeway before it, and there was none.

**Fix.** Without rounds it names the slot itself. With rounds, the first rounds of those heights are still lost, and later rounds go on.

**Test.** `a_release_after_an_early_block_takes_no_later_slot_of_a_young_chain` in `crates/signing/tests/signer/returns.rs`.

**Cost.** None.
