# S15: a spare signed over a stream that was begun before the two met

**Found by** the test of the fixes to signing.

**How it showed.** A reader was told `contradicted`.

**Cause.** A vote ends with the current slot, but a process signs early until it meets its twin.

**Fix.** The process then tells its voters whether it has signed early. They keep that with their [grants](../grants.md).

**Tests.** `a_spare_refuses_a_slot_that_its_twin_began_…` in `crates/signing/tests/signer/grants.rs`.

**Cost.** Only then does the takeover lose the next slots too.
