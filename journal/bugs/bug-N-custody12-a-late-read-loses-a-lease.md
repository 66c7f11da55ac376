# N-custody12: a supplied block that was read late lost its lease

**How it showed.** A real node with `retained_slots = 100` was supplied its newest block before it was told the slot, so the stand-in had the slot and root of the signed header.
The next start could not read custody at first. It then dropped the block as soon as it was told the true slot.

**Cause.** Only the start told the protocol that a block had been saved under two headers.

**Fix.** A late read does so too.

**Test.** `a_supplied_block_that_shares_its_slot_…` in `crates/node/tests/nodes/unread.rs`.

**Cost.** None. [N-store2](bug-N-store2-a-late-read-loses-a-lease.md) is the same bug, found by reading.
