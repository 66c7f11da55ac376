# N-hub1, N-run2: old rounds were weighed by the new set

**Who found it.** Two testers.

**How it showed.** With rounds, three of four validators were replaced. A rolling restart with empty directories then lost all 19 blocks of the old set, though its members ran on.

**The cause.** A header of an unnamed round needed a third of the *current* stake, which leavers lack. The survey then ended with it still pending.

**The fix.** Peers [list what they owe](bug-L16-ready-before-custody-is-back.md). Their word is weighed in the slot's own set too, whose members an emptied node dials.

**Test.** `and_when_most_of_their_set_has_left`, in `swarm/tests/inventory.rs`.

**What it cost.** An emptied node waits up to 4 s for links to its sets.
