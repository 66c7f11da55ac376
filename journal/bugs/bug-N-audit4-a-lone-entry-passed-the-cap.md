# N-audit4: a node that alone had another's block passed the cap

**How it showed.** In the audit, a proposer among 12 reached one node, which alone knew the items, and then died. That node sent 1.11 to 1.50 times the cap, as at 702784d.

**Cause.** As the only entry it got its whole lane, and copied it to three mates before the recipe had come: 2.14 times the block. The parts then go whatever the cap.

**Fix.** While only the proposer has sent it pieces of a block with a recipe, a node copies `k / 2` pieces, keeps further seeds back, and begins its ration. Any other peer's piece releases them.
In two runs of the same trial, five blocks took 0.65 to 0.93 of the cap, and one 1.04.

**Test.** `a_node_that_hears_only_the_proposer_…`.

**Tried.** Bounding the copies alone changed nothing (1.04 to 1.43): the lane went to subscribers that said More instead.

**Cost.** A first entry with many mates may keep some seeds until another entry's first piece has come. In `known-64` and `ahead-and-known-64` no time changed (4 seeds each, simulated).

**Padding.** The block that took 1.04 had itself stayed within its allowance, but 430 kB of padding went at about that time, probably before the node knew that it stood in.
A scripted holder that keeps to 0.93 of the cap took 1.32 with five peers' trains. Now a node sends no trains from its first copy as a lone entry, or from when its ration first holds anybody back, until that ends or the cap would have.
A node to which all items went ahead has copied nothing, so it still probes. Test: `a_lone_holder_sends_no_trains_…`. The trial on real processes has not been run again.

**Slow seeds.** A node that was seeded slowly took 1.33, since it relayed to subscribers that said More until its copies had reached the bound. Those relays now count towards it.
Test: `a_lone_holder_that_is_seeded_slowly_…`. The cost of both is that such an entry may ration a little sooner, and put off a probe by 6 s.

**What is left.** One piece from a peer ends all this, and a block with no recipe has no ration at all: 1.5 to 2.2 of the cap in that trial. Test: `known_issue_n_audit4_a_lone_entry_…`.

Treating a block with no recipe in the same way was tried. These are shares of the cap (scripted, among 16):

| | as it is | with copies bounded |
|---|---|---|
| no subscribers | 2.40 | 0.93 |
| all other lanes subscribe | 3.15 | 1.70 |
| and it is seeded slowly | 3.94 | 2.49 |

It was not kept. A plain block is relayed unasked and without limit, so the cap needs its relays to be held back as well. That would stop a lane at every entry whose own sources are late or lie, and what it does to the 2.8 s has not been measured.
Bounding every entry would mend a helping peer too, and was not tried: honest proposers give whole lanes to their fastest entries when the others are slow or lie.

**Attacked, and it held.** Five of 16 asked the lone holder for the whole block, for proofs or for answers without end, took new links, claimed to have the block, or asked for trains just before its header.
It sent 0.93 to 0.96 of the cap, seeded fast or slowly (scripted). The scripted peers give it no piece, which is the open case above.
