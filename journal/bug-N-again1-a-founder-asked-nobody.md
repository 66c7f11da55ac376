# N-again1: a founder that had lost its disk asked nobody what it had signed

**Who found it.** A tester. It reproduced on `1192605`.

**How it showed.** A chain with told slots began with one validator and grew to four. The founder came back with an empty disk, its chain began
again at slot 2, and it signed a second root there, though all three peers were up and had the first.

**The cause.** A node that is alone in its current set waited for the validators of its other sets only if slots followed the clock.

**The fix.** It waits with told slots too, unless its key is new.

**Test.** `a_founder_whose_slots_are_told_hears_the_later_set_before_it_signs`, in `swarm/tests/signing.rs`.

**What it cost.** Such a node signs nothing for 3 s after a restart, if the others do not answer. If they answer later than that, or it is given their set
only afterwards, it is [W2](bug-W2-signing-twice-after-a-lost-disk.md).

**What is left.** While it replays the slots in which it was alone it is ready, and says *missing*. With told slots a later set cannot show that it is behind,
since joiners name that set's slots [before it begins](bug-N-sets3-joiners-halted-the-set-before.md). Test: `known_issue_n_again1_…`.
