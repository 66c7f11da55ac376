# C103: a peer that had missed a new disk withheld a much later slot

**Found by** the test of [grants](../grants.md).

**How it showed.** A told chain halted after a restart with three of four up. It came with grants.

**Cause.** The peer took the slot of its own return for the old holder's last.

**Fix.** If the new disk has signed since the peer was last up, the peer goes by that earlier slot.

**Tests.** `a_peer_that_has_missed_a_new_disk_…` in `crates/signing/tests/signer`.

**Cost.** None. A peer that has missed a new host still withholds the two slots of its return.
