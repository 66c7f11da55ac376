# N-last1: leavers answered for the slots of the new set

**Who found it.** A tester. `1192605` loses the blocks too.

**How it showed.** After a change of set the leavers ran on, but were told no more slots. A rolling restart with empty directories then lost 5 of 20
certified blocks of the new set. They were over 256 heights old, and in the same cell of 128 heights as the change.

**The cause.** `Survey::tend` went by the set of a cell's first slot, so three leavers could settle the whole cell.

**It is open.** No mend has been tried.

**Test.** `known_issue_n_last1_…`, in `swarm/tests/refill.rs`.
