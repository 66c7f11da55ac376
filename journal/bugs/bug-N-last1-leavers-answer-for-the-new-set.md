# N-last1: leavers answered for the slots of the new set

**Who found it.** A tester. `1192605` loses the blocks too.

**How it showed.** After a change of set the leavers ran on, but were told no more slots. A rolling restart with empty directories then lost 5 of 20
certified blocks of the new set. They were over 256 heights old, and in the same cell of 128 heights as the change.

**The cause.** `Survey::tend` went by the set of a cell's first slot, so three leavers could settle the whole cell.

**The fix.** Three validators of each set that has slots in a cell must answer for it. That costs up to three more questions for each change of set.
A validator of the right set whose own chain has stopped still counts as one of the three.

**Test.** `each_set_is_asked_about_a_cell_in_which_the_set_changes`, in `swarm/tests/refill.rs`.
