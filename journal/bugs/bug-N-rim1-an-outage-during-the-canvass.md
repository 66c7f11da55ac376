# N-rim1: an emptied node of a large set skips those that it asks during its own outage

**Closed** when custody and signing were rebuilt. [The review of the known issues](../known-issues-after-the-ledger.md) has its test or argument. The rest of this file is from before that.

**Who found it.** A tester, in the attack on the fix of [N-yard3](bug-N-yard3-a-large-set-lost-supplied-blocks.md). Without that fix the blocks are lost with no outage too.

**How it showed.** Above 128 validators, an emptied node's network was out for 6 s while it asked the others for their stand-ins. It was ready without 50 of 65 supplied blocks, and emptying a holder lost its block.

**The cause.** Each validator has 4 s to answer, and the next are asked meanwhile, also when this node hears from nobody.

**It is open.** No mend was tried. Two are left to try: stop that clock while no link is live, or ask those that gave no answer once more.

**Test.** `known_issue_n_rim1_…`, in `swarm/tests/inventory.rs`, which is expected to fail.
