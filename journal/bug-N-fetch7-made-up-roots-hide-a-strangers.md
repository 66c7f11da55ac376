# N-fetch7: made-up roots keep a stranger's question from the chain

**How it showed.** 83 keys each asked a node for a root that does not exist. A stranger then asked for one that only the node's chain had, and the chain never heard of it (scripted).

**Cause.** The chain hears of 16 roots a second, and askers take turns. A searching node keeps a link for 2 s, and a question ends with its link. So behind 32 others its turn never came, however often it dialled.

**Fix.** The node keeps a link whose first four questions wait, if it has no header of their roots (`swarm/supplies.rs`).

**What failed first.** Keeping every link that waits kept them all, where hopeless roots pile up: a mean of 144 links among 250.

**Test.** `a_stranger_keeps_its_link_…` in `swarm/tests/seeking.rs`.

**Cost.** Such links last for 2 s beyond their turn. Behind 333 liars that turn takes 21 s; no time is promised for a block that only a chain has.

**What is left.** A liar that signs the root for a slot of its own gives the node a header of it, and the link is then not kept (`known_issue_n_fetch7_…`). The node cannot tell that root from the hopeless ones above.
