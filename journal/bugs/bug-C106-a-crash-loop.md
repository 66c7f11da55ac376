# C106: many starts with no network made a node a stranger to its disk

**Found by** the test of [grants](../grants.md).

**How it showed.** After 20 of them it refused the told slot, with one of four down. It came with grants.

**Cause.** The holder fell off the list of the last 16 processes.

**Fix.** Processes that had no answer are forgotten first.

**Tests.** `a_node_is_its_own_heir_…` in `crates/signing/tests/signer`.

**Cost.** None.
