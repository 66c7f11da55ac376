# S27: a new host ignores a voter that withholds its slot

**Found by** the second test of grants.

**How it showed.** After two partitions in a row, two hosts of one key signed one slot.

**Cause.** Once a host has won, `leave_free` is content with an older grant.

**Fix.** A winner stores what its quorum withheld, and its voters add that to their grants.

**Test.** `a_host_that_has_won_never_signs_…` in `crates/signing/tests/signer`.

**Cost.** None.
