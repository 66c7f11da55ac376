# C143: a read-only disk at the upgrade keeps healthy peers from signing

**Found by** the test of the operator's procedures.

**How it showed.** At the upgrade, one of four validators stayed down, and another's file system was read-only. The other two never signed. With directories of format 5 they sign at once, and so they do under `2e02cc78`. A first start on a disk with no room, beside a validator that is down, also stopped a restarted peer.

**Cause.** The identity cannot be written, so the gate stays shut, and `Store::write_notes` returns before it tries the grants. No `GrantNews::Failed` comes, so `Grantor::terms` does not grant from memory, as it has since C104.

**Fix.** The store says that the grants have failed when it may not write. See [one record for a key](../one-record-for-a-key.md#disks-that-fail).

**Test.** `tests/run --bug C143`.
