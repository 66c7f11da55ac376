# S26: a peer that was down lets a backup sign again

**Found by** the second test of grants.

**How it showed.** Among three validators, a restored node signed a told slot again.

**Cause.** `is_outdated` makes a voter that was down withhold only its own old slot. That came with the fix of C103.

**Fix.** `is_outdated` is gone, and a copy inherits nothing. One from a clean stop keeps its slot only with voters that leave no quorum to a later process.

**Test.** `a_backup_does_not_sign_with_a_voter_that_was_down` in `crates/signing/tests/signer`.

**Cost.** Among three, a copy on a new host needs both peers.
