# W102: a fast chain's certified blocks raise no `available`

**Who found it.** The test of the fixes to expiry.

**How it showed.** After a stall of 148 slots, the oldest blocks had no events.

**The cause.** A header of over 100 slots ago becomes a copy, and copies raised none.

**The fix.** An accepted copy has its events if the node owes that slot's verdicts.

**Tests.** `a_block_that_a_fast_chain_has_outrun_has_its_events`.

**What it cost.** Nothing.
