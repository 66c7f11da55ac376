# N-oath4: a node with a set too many is not outvoted by those that it cannot reach

**Found by** a tester. It is open.

**How it showed.** Stakes of 10, 62, 14 and 14, the first two behind NAT. Only the first was given a later set, by mistake. It stayed ready, said *missing* and certified, with 90% on another set.

**Cause.** It hears the second only by [pledges](bug-N-use10-a-node-behind-nat-was-never-outvoted.md), and takes none for a set that began before its own.

**Why it cannot just take them.** A pledge names a set and no slot. A liar could collect true ones in one set, and outvote every node with them in the next.

**What is left to try.** A pledge that names its signer's slot as well, and is asked for again as slots pass. That is a new message, and has not been tried.

**Test.** `known_issue_n_oath4_…`, in `swarm/tests/rosters.rs`.
