# N-end2: with told slots, a pause is taken for a cut of no slots

**Who found it.** A tester, in the fix of [N-final1](bug-N-final1-a-pause-was-taken-for-a-short-cut.md). It shows at 83749bda too.

**How it showed.** One validator of four was suspended while the chain made 1,500 slots in 35 s. From 6 s after it woke, over half of 500 certified headers gave 404, and a third still did at 25 s.

**The cause.** `review_cut` saw the pause while the node was still in its old slot, so the doubt covered no span and ended in 4.5 s. The leap that followed did not prolong it.

**The fix.** For 15 s after a cut, slots that the node leaps or races over are of the cut too, and its doubt begins again. One that is told later has found that it is behind, and surveys.
A cut's last slot also goes back with a clock that is put right, or live headers would prolong the doubt.

**Tests.** `a_pause_is_a_cut_also_if_the_slot_is_told_a_moment_later` and the one after it, in `swarm/tests/debts.rs`.

**What it cost.** Where a chain skips slots, `/header` of an unknown root gives 503 for up to 15 s longer after a cut.
