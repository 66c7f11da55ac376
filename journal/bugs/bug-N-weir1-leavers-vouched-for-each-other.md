# N-weir1: restarted leavers called the current set's blocks missing

**Who found it.** A tester, in the fix of [N-marrow4](bug-N-marrow4-restarted-leavers-shut-each-other-out.md), which caused it. Leavers that started in an old slot had it before.

**How it showed.** Slots were told, with the default retention. The validators of a set that had ended long ago were started again. They called live certified blocks *missing*, and their followers were ready.

**The cause.** A young leaver keeps its last set in use, so it did not count as having left. They linked to each other and so had caught up, though nobody of the current set let them in.

**The fix.** A validator whose sets all have expired slots has left, unless one of the current set answers it on a live link. It still lets its fellows in.

**Test.** `leavers_that_let_each_other_in_call_no_block_missing_unless_the_current_set_does_too`, in `swarm/tests/leases.rs`.

**What it cost.** A leaver that a fast chain has outrun says "ask again" while it is cut off from the current set.
