# N-hist14: a refill outlasts its peers' blocks (shortened; the rest is open)

**Who found it.** Random histories (132056 and 140090).

**How it showed.** Validators retain 100 told slots of 100 ms. One that was emptied or restarted fetched hundreds of supplied blocks, and was then unready for 13 s more over the last two.
Or, at the end of a quiet spell, it still held some of them, while its peers held none. Nothing was lost, and no answer was wrong.

**The cause.** The oldest strays come last, and their lister has deleted them by then. It answers nothing about a root that it does not know. With told slots that was waited out for 12 s, and not
[the 4 s that the clock allows](bug-N-hist9-waits-began-with-a-blocks-turn.md). And each copy has a whole lease from its save, so the disk empties later by as long as the refill took ([N-hist4](bug-N-hist4-the-status-hid-strays.md)).

History 160106 is the same: a restarted node saved its last stray 13 s after the last supply, and still had five 8 s later.

**The fix.** A stray has 4 s if its time with its listers is over and all that are linked are silent about it. It is still sought afterwards.
One that went during its fetch no longer gives its place to the next, which had gone too and was waited for in turn. Those behind stayed in `to_fetch` for ten minutes, and no longer do.

**What is left.** With the second that shows silence, the refill ends about 6 s late. A lister under a proposer's cap can take seconds to answer, so that was not cut further.
The lease was not shortened either: a node owes what it has listed as its custody.

**Tests.** `with_told_slots_too_a_stray_that_its_lister_has_deleted_…` and the test after it, in `swarm/tests/pace.rs`. `known_issue_n_hist14_…` beside them asks for 5 s, and is expected to fail.

**What it cost.** Nothing.
