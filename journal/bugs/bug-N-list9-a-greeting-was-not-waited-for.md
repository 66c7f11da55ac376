# N-list9: a node that was told its slot late waited for no list

**Who found it.** A tester, in the attack on the second fix of [L16](bug-L16-ready-before-custody-is-back.md).

**How it showed.** A fast chain had outrun all its blocks. An emptied node that was told the slot a second after its start was ready with nothing, and a rolling restart lost them.

**The cause.** The survey ended at once, and a greeting was waited for only if some peer had said that it held a block.

**The fix.** It is also waited for if the peer has said that its release is recent.

**Test.** `a_node_that_is_told_its_slot_late_waits_for_the_lists_though_no_retained_slot_has_a_block`, in `swarm/tests/inventory.rs`.

**What it cost.** Nothing.
