# N-close2: the only relay for those behind NAT takes no cap (open)

**Who found it.** A tester, in the fix of [N-port9](bug-N-port9-a-ration-for-nodes-that-cannot-relay.md).

**How it showed.** Six of eight had no address. The only validator with one, beside the proposer, sent 5.5 to 7.1 times the block in the 6 s. Before that fix it sent 3.6 to 5.0 times, and blocks were 7 s late.

**The cause.** A node stands in for the proposer, and takes its cap, only by way of a ration, and this one has none.

**Not mended.** Six nodes that cannot link to each other need six copies, and two caps pay for under five. So either a cap or the deadline must give, and the fix was kept.

**Test.** `known_issue_n_close2_…`, in the lab's `sim/items.rs`, which is expected to fail.
