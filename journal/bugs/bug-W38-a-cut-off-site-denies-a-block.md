# W38: a cut-off site of a large set denied a certified block

**Found by** the test of large sets.

**How it showed.** Twenty of 136 gave 404 for its header, and an empty list for its slot.

**Cause.** Any eight live links meant that the node was not partitioned.

**Fix.** A node is partitioned unless [two thirds of the stake are within two links](../what-a-node-knows.md#large-sets).

**Tests.** `no_side_of_a_large_set_denies_…` in `crates/custody/src/tests/lists.rs`.

**Cost.** With over a third of the stake away, a large set says 503, as a small one does.
