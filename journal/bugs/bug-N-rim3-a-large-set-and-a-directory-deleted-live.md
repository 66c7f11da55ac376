# N-rim3: in a large set, a node that loses its directory while it runs asks only its links

**Closed** when custody and signing were rebuilt. [The review of the known issues](../known-issues-after-the-ledger.md) has its test or argument. The rest of this file is from before that.

**Who found it.** A tester, beside the fix of [N-yard3](bug-N-yard3-a-large-set-lost-supplied-blocks.md). It is older than that.

**How it showed.** Among 130 validators, a running node's directory was deleted. It was ready without 2 to 5 of its 43 supplied blocks, which its status counted as `unobtainable`. Emptying a holder then lost one.

**The cause** (by reading). Only a start asks for lists. A running node seeks what it has lost among its links, and dials no other holder.

**Not mended,** and nothing has been tried. It could ask every validator, as a start does.

**Test.** `known_issue_n_rim3_…`, in `swarm/tests/inventory.rs`, which is expected to fail.
