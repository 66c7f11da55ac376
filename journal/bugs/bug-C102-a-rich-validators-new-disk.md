# C102: a rich validator with a new disk needed every peer

**Found by** the test of [grants](../grants.md).

**How it showed.** With 60% of the stake, it never signed while 10% was down. It came with grants.

**Cause.** It had to leave no quorum for the last holder, although that had ended.

**Fix.** A process on the same socket needs only a plain quorum.

**Tests.** `a_rich_validator_signs_on_a_new_disk_…` in `crates/signing/tests/signer`.

**Cost.** None.
