# N-oath4: a node with a set too many was not outvoted by those that it could not reach

**Found by** a tester.

**How it showed.** Stakes of 10, 62, 14 and 14, the first two behind NAT. Only the first was given a later set, by mistake. It stayed ready, said *missing* and certified, with 90% on another set.

**Cause.** It heard the second only by [pledges](bug-N-use10-a-node-behind-nat-was-never-outvoted.md), and takes none for a set that began before its own. A liar could collect true ones in one set, and outvote every node with them in the next.

**Fix.** It sends a random number to the links that differ or are outvoted. They have it signed by their own links that have no address and lack the set, each with the set that it has for that slot (`agreement/challenges.rs`).
An answer counts as a pledge does, for 10 s at most. If its signer gets the set sooner, the link asks it again.

**Not taken.** A pledge with its signer's slot. Where a chain waits for the node's block its slot stands still, so a liar could keep it outvoted for good with one from a validator that had been a moment late.

**Tests.** `swarm/tests/challenges.rs`.

**Cost.** The optional message Challenge, which earlier builds skip: through or from those, the node hears no more than before. Nothing is sent while all agree, or where all can be reached.
Otherwise a node sends one to each link that differs in 5 s, and passes on 112 a second at most. A liar can keep a node outvoted for 10 s after those who really lacked its set have got it.
So each node with an address serves 20 such nodes at a time. On real nodes, all 18 that had the set stayed outvoted through a single one. Both limits are listed with W24, and have tests: `known_issue_w24_…`.
