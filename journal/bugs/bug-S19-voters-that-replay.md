# S19: voters whose chains replayed gave a slot to both twins

**Found by** the test of [grants](../grants.md).

**How it showed.** Two voters restarted one slot back, and the spare signed the slot of its twin.

**Cause.** A voter bounded what the last holder had signed by its present slot.

**Fix.** It uses the highest slot that its disk has reached.

**Tests.** `voters_whose_chains_replay_…` in `crates/signing/tests/signer`.

**Cost.** A takeover during a replay loses the replayed slots.
