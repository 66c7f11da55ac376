# C78: a takeover in a false slot disqualified a witness for good

**Found by** the test of the fixes to signing.

**How it showed.** Two spares took over in slot 1,000,000. Much later, a validator with a new disk could never sign.

**Cause.** Nothing lowered the gap's end on the disk.

**Fix.** A gap that ends over a retention ahead is cut back, once two thirds of the stake are not far ahead of the witness.

**Tests.** `a_gap_that_ends_in_a_false_slot_…` in `crates/signing/tests/signer/gaps.rs`.

**Cost.** A whole network that replays over a retention of slots loses such gaps too. A nearer false slot counts until the chain has passed it.
