# N-fetch7: made-up roots keep a stranger's question from the chain

**How it showed.** 83 keys each asked a node for a root that does not exist. A stranger then asked for one that only the node's chain had, and the chain never heard of it (scripted).

**Cause.** The chain hears of 16 roots a second, and askers take turns. A searching node keeps a link for 2 s, and a question ends with its link. So behind 32 others its turn never came, however often it dialled.

**Fix.** The node keeps a link whose first four questions wait, if it has no header of their roots (`swarm/supplies.rs`).

**What failed first.** Keeping every link that waits kept them all, where hopeless roots pile up: a mean of 144 links among 250.

**Test.** `a_stranger_keeps_its_link_…` in `swarm/tests/seeking.rs`.

**Cost.** Such links last for 2 s beyond their turn. Behind 333 liars that turn takes 21 s; no time is promised for a block that only a chain has.

**The second half.** A liar that signed the root for a slot of its own gave the node a header of it, and the link was then not kept. But the hopeless roots above differ from that one: everybody asks for them, so the chain
has heard of them. The link is now also kept for a root that is not among the chain's last 1,024 reports (`recovery/wanted.rs`). A liar can put the root there only by having the chain told of it, which is what the stranger wants.
If the chain gets the block later than that, the root is news again after 1,024 more reports, which is 64 s of such a flood.

Tests: `a_liar_that_signs_the_root_again_…`, and `a_stranger_that_waits_with_a_root_of_which_the_chain_has_heard_…` for the links that must not be kept. Each new hopeless root keeps its first askers' links until its first report.

The same two tricks worked at the asker's end: see [N-fetch20](bug-N-fetch20-strangers-never-hear-of-a-root.md).
