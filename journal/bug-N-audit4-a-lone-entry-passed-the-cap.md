# N-audit4: a node that alone had another's block passed the cap

**How it showed.** In the audit, a proposer among 12 reached one node, which alone knew the items, and then died. That node sent 1.11 to 1.50 times the cap, as at 702784d.

**Cause.** As the only entry it got its whole lane, and copied it to three mates before the recipe had come: 2.14 times the block. The parts then go whatever the cap.

**Fix.** While only the proposer has sent it pieces of a block with a recipe, a node copies `k / 2` pieces, keeps further seeds back, and begins its ration. Any other peer's piece releases them.
In two runs of the same trial, five blocks took 0.65 to 0.93 of the cap, and one 1.04.

**Test.** `a_node_that_hears_only_the_proposer_…`.

**Tried.** Bounding the copies alone changed nothing (1.04 to 1.43): the lane went to subscribers that said More instead.

**Cost.** A first entry with many mates may keep some seeds until another entry's first piece has come. In `known-64` and `ahead-and-known-64` no time changed (4 seeds each, simulated).

**What is left.** One piece from a peer ends this, and a block with no recipe has no ration at all: 1.5 to 2.2 of the cap in that trial. The block that took 1.04 had itself stayed within its allowance,
but 430 kB of padding went at about that time, probably before the node knew that it stood in. A node that is seeded slowly also relays more before the bound is reached, if it has many more subscribers than mates.
Bounding every entry would mend a helping peer, and was not tried: honest proposers give whole lanes to their fastest entries when the others are slow or lie. To hold trains while a node is lone was not tried either: where all items went ahead, every node is.
Tests: `known_issue_n_audit4_…`, one for each. In the scripted ones a holder that keeps to 0.93 of the cap takes 1.32 with five peers' trains, and 1.33 if it is seeded slowly.
