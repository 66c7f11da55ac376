# N-list10: for a moment the disk hid the blocks that had just come back

**Who found it.** A tester, in the attack on the second fix of [L16](bug-L16-ready-before-custody-is-back.md).

**How it showed.** As an emptied node became ready, `/custody` listed nothing of blocks that a fast chain had outrun, and their chunks got 404 for up to half a second.

**The cause.** The store shows a block of an expired slot only once it has been told to spare it, which came once a second.

**The fix.** It is told when the block is inherited.

**Test.** `a_node_that_is_told_its_slot_late_waits_for_the_lists_though_no_retained_slot_has_a_block`, in `swarm/tests/inventory.rs`.

**What it cost.** Nothing.
