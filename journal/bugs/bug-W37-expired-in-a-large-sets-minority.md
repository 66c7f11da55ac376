# W37: a large set's minority called a certified block expired

**Found by** the test of large sets.

**How it showed.** Forty of 136 were cut off, and called bytes expired that the others had just certified again.

**Cause.** Two thirds of the live contacts stood for a quorum, so silent contacts did not count.

**Fix.** Denials are weighed by real stake: that of the peers that reply, and of [those that they reach](../what-a-node-knows.md#large-sets).

**Tests.** `no_side_of_a_large_set_denies_…` in `crates/custody/src/tests/lists.rs`.

**Cost.** Validators tell their links whom they are linked to.
