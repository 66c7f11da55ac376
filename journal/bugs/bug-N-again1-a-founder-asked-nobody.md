# N-again1: a founder that had lost its disk asked nobody what it had signed

**Who found it.** A tester. It reproduced on `1192605`.

**How it showed.** A chain with told slots began with one validator and grew to four. The founder came back with an empty disk, its chain began
again at slot 2, and it signed a second root there, though all three peers were up and had the first.

**The cause.** A node that is alone in its current set waited for the validators of its other sets only if slots followed the clock.

**The fix.** It waits with told slots too, unless its key is new.

**Test.** `a_founder_whose_slots_are_told_hears_the_later_set_before_it_signs`, in `swarm/tests/signing.rs`.

**What it cost.** Such a node signs nothing for 3 s after a restart, if the others do not answer. If they answer later than that, or it is given their set
only afterwards, it is [W2](bug-W2-signing-twice-after-a-lost-disk.md).

**The rest.** While it replayed the slots in which it was alone it was ready, and said *missing*. Joiners name their set's first slot
[before it begins](bug-N-sets3-joiners-halted-the-set-before.md), but a later one only if their chains have told it. So two thirds of a later set that are beyond its first slot
now show that it is behind. Test: `a_founder_that_replays_learns_from_the_later_set_that_it_is_behind`.
