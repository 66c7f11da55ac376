# S43: a host whose clock is a slot ahead signs a slot of its successor

**Found by** the test of one signature.

**How it showed.** Slots took 6 s, and the host's clock was 8 s ahead. It was cut off, signed each next slot for 20 s, and was killed. Its successor signed the last of those slots again.

**Cause.** A voter guessed what the last holder could have signed from its own slot. The only margin was the 2 s between a lease and its revocation.

**Fix.** [Claims](../one-claim-for-a-slot.md). The host signs only slots that its voters have synced.

**Test.** `tests/regressions/signing/test_host_ahead.py`, and `voters_that_restart_still_refuse_…` in `crates/signing/tests/signer/claims.rs`.

**Cost.** A host that is cut off stops after its claimed slots, and not after 20 s.
