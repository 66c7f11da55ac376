# W58: `next_turn` named a slot that a broken stream had used up

**Found by** the test of clients.

**How it showed.** `swell publish` did not wait for the next turn, and failed.

**Cause.** It skipped only slots with a signed header.

**Fix.** It skips what the signer, a stream or the guard would refuse.

**Tests.** `the_next_turn_is_not_the_slot_…` in `crates/node/tests/nodes/signing/streams.rs`.

**Cost.** None.
