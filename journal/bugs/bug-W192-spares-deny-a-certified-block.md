# W192: spares that start before their twins deny a certified block

**Found by** the test of the operator's procedures.

**How it showed.** All nodes stopped cleanly, and three of four validators' spares came up first. They did not sign and were not ready, but listed a certified block's slot as empty, and called its header *missing*. It also showed with no restart, once all four active nodes were killed and the roster's names led to the spares. `2e02cc78` does the same.

**Cause.** `Keeper::is_vouched_for` leaves out only emptied disks. One that stood by counts as remembering, though it has `traces.gap` and a spare's role.

**Fix.** A disk that stands by counts as an emptied one until it has recovered, across restarts too. It never takes its network for a new one.

**Tests.** Its script, and `disks_that_have_stood_by_deny_no_block_of_their_twins`.

**Cost.** If spares and offline validators could have certified a block by themselves, the slots before the takeover get "ask again" until those return.
