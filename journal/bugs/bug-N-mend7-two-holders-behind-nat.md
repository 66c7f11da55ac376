# N-mend7: an emptied validator behind NAT never got back what only another such one held

**Who found it.** A tester.

**How it showed.** Two validators with no address were supplied with 20 blocks, and emptied in turn. Each was ready with none, and all were lost.

**The cause.** Only links gave lists, and those two can never link.

**The fix.** Such a node asks the others through a link that has an address (`recovery/inventory/hidden.rs`). That link keeps no state, and cannot forge the answer, which is signed. The blocks are then sought as a client's are, which carriers already served. No old message could do it: they all name a root, and the node knows none.

**Test.** `an_emptied_validator_behind_nat_gets_back_what_only_another_such_holds` and the next, in `swarm/tests/errands.rs`.

**What it cost.** Two optional messages. Such a node waits up to 4 s, or 1 s with a kept disk, for another that is down, and a liar among them can keep it unready for longer, as a linked one can. These blocks come at a few a second. Above 128 validators only contacts are asked, as before.
