# S17: a restart forgot the twin, and signed its slot

**Found by** the fix of S1.

**How it showed.** A spare refused a slot, was restarted, and signed it.

**Cause.** Votes were only in the memory of the process that had them.

**Fix.** Voters sync the slots that earlier holders may have signed, with their [grants](../grants.md).

**Tests.** `a_spare_that_restarts_still_refuses_…` in `crates/signing/tests/signer/grants.rs`.

**Cost.** A restart no longer frees the slot that a takeover has lost.
