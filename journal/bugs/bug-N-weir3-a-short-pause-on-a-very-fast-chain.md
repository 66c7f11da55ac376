# N-weir3: a short pause on a very fast chain is not taken for a cut

**Closed** when custody and signing were rebuilt. [The review of the known issues](../known-issues-after-the-ledger.md) has its test or argument. The rest of this file is from before that.

**Who found it.** A tester. It is what the fix of [N-end2](bug-N-end2-a-pause-with-told-slots.md) has left, and shows at `e7a5c4a2` too.

**How it showed.** Slots were told, with 6,000 retained. A validator was paused for under 5 s while the chain made over 256 heights, and was told the slot as it woke. In 3 runs of 6 it gave 404 for certified headers, for up to 56 s.

**The cause** (by reading). A pause counts only from 5 s, and a node that is told the slot before it hears its peers never finds that it is behind. The heights before the newest 256 then wait for a whole pass.

**Tried.** Any leap of over 256 heights was taken for a cut. That mends the test's case, and the protocol's other tests pass. It was left off, since it could no longer be tried on real nodes,
and by reading a chain that often skips so far would stay in doubt for good.

**Test.** `known_issue_n_weir3_…`, in `swarm/tests/debts.rs`, which is expected to fail.
