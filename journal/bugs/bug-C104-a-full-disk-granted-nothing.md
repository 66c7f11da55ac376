# C104: a full disk kept its peers from signing

**Found by** the test of [grants](../grants.md).

**How it showed.** After an upgrade with three of four up, nothing was signed until one disk had room. It came with grants.

**Cause.** The files of grants could not be made.

**Fix.** Once a write has failed, a key that has no twin and no other host is granted from memory.

**Tests.** `a_full_disk_grants_a_key_…` in `crates/signing/tests/signer`.

**Cost.** If that node restarts before its disk works, it counts as one that has lost its disk.
