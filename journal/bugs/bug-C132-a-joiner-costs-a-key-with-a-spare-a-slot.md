# C132: a key with a spare loses the told slot in which a joiner starts

**Found by** the second test of [releases](../the-keys-own-word.md).

**How it showed.** It needed the joiner's vote, and refused that slot for good.

**Cause.** A voter's first vote begins after its current slot.

**Fix.** A spare that stands by asks for no vote. So a first vote reaches back to the slot since which it has stood by without a break. Beside a silent spare the slot is [still lost](../handing-over-a-key.md#what-is-left).

**Test.** `a_key_whose_spare_stands_by_keeps_…` in `crates/signing/tests/signer/spares.rs`, and its script.

**Cost.** None.
