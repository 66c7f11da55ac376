# W192: spares that start before their twins deny a certified block (open)

**Found by** the test of the operator's procedures.

**How it showed.** All nodes stopped cleanly, and three of four validators' spares came up first. They did not sign and were not ready, but listed a certified block's slot as empty, and called its header *missing*. It also showed with no restart, once all four active nodes were killed and the roster's names led to the spares. `2e02cc78` does the same.

**Cause.** `Keeper::is_vouched_for` leaves out only emptied disks. One that stood by counts as remembering, though it has `traces.gap` and a spare's role.

**Test.** `tests/bugs/run W192`.
