# L22: lost custody was not fetched again unless it was the lane

**Who found it.** Three testers.

**How it showed.** A damaged chunk stayed lost if it was outside the node's lane, or of a supplied block. Evidence against an invalid root was never fetched again, and so vanished from the network. A wiped node did not get a block whose other holders had left the set.

**The cause.** Repair knew one debt, the lane of a scheduled block that was not invalid, and asked only existing links.

**The fix.** One module says what is owed (`recovery/owed.rs`): the lane, every chunk that the disk has had, and k chunks of any root with a verdict. The store reports at a start what it finds damaged, so that is owed too.
For a gap in an earlier set's block that no link can fill, that set's members are dialled: four a second while there is hope, and then one in 5 s.

**Tests.** In `swarm/tests/refill.rs`: `a_damaged_chunk_outside_the_lane_is_fetched_again`, `so_is_one_of_a_supplied_block`, `so_is_evidence_and_then_the_node_rests` and `validators_that_have_left_are_dialled_for_custody`.

**What it cost.** A node whose disk was too slow or full for a block that it had rebuilt now fetches that whole block later, and not only its lane.
