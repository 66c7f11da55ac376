# C136: a liar that names a later slot stalls a drain (open)

**Found by** random faults beside a lying validator.

**How it showed.** One of six validators claimed slot 800. A node with a recent supply did not finish its drain. Before the fix of L68 it did.

**Cause,** by reading. A node that drains gives a pin the slot that one validator claims. `Keeper::untold_slot` takes that for a named slot, and waits for it.

**Test.** `tests/bugs/run C136`.
