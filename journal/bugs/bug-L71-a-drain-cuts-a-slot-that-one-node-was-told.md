# L71: a drain cuts a named slot that only its own node was told (open)

**Found by** the test of the fixes to custody and sets.

**How it showed.** A supply named slot 150 while all nodes were in slot 1, and its node's drain waited. Once that node alone was told slot 150, it was safe to wipe. In slot 160 no disk had the block.
The block was kept if the node was told the slot before its drain began.

**Cause.** `Keeper::untold_slot` ends the wait once this node has been told the slot. The confirmers have dated their copies by then, and still count from their own slot.

**Test.** `tests/bugs/run L71`.
