# N-gate5: behind NAT, a lister that has gone holds up a refill for minutes

**Closed** when custody and signing were rebuilt. [The review of the known issues](../known-issues-after-the-ledger.md) has its test or argument. The rest of this file is from before that.

**Who found it.** A tester.

**How it showed.** Two of four validators had no address. One was emptied, and the other went down just after it had listed its supplied blocks. The first was ready after 93 s with 40 of them, and not after 270 s with 200. Nothing was lost.

**The cause.** Sixteen of a lister's strays are sought at a time, for 30 s, and then make way for the next. A lost link ends that for a whole list, but these two never have a link.

**It is open.** To stop after one window would give up a lister's sound blocks behind damaged ones, and so risk data for time. The strays' ten minutes bound the wait.

**Test.** `known_issue_n_gate5_…`, in `swarm/tests/errands.rs`, which is expected to fail.
