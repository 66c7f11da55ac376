# S21: a copy of a running node's files was taken for its heir

**Found by** the test of [grants](../grants.md).

**How it showed.** It signed a told slot that an empty directory refuses. Among three, it signed with one peer beside the original. In a large set it ignored that the key was held.

**Cause.** A copy lists the same processes as the original.

**Fix.** The file of grants names its directory by its time of birth. In another directory it names no ancestor, unless its process had stopped cleanly. A snapshot of the whole volume still looks like a reboot.

**Tests.** `a_copy_of_a_running_nodes_…`, `among_three_a_copy_…` and `in_a_large_set_a_copy_…` in `crates/signing/tests/signer`.

**Cost.** A crashed node's files that are copied to a new disk count as an empty one.
