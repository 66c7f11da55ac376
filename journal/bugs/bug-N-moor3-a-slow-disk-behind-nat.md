# N-moor3: a slow disk behind NAT is given up

**Closed** when custody and signing were rebuilt. [The review of the known issues](../known-issues-after-the-ledger.md) has its test or argument. The rest of this file is from before that.

**Who found it.** A tester, in the attack on the fix of [N-yard2](bug-N-yard2-a-slow-disk-passed-for-a-liar.md), which had left it.

**How it showed.** Two of four validators had no address, and held 20 supplied blocks. One's reads took 100 ms. The other was emptied, and was ready without 18 to 20 of them. Replacing the slow disk lost those.

**The cause** (by reading). That fix has time only for listers with a link. These blocks come through carriers, four at once, and are given up when none has come whole for 30 s.

**What was tried.** Chunks that are coming renewed the 30 s, and after one turn had failed the blocks went one at a time. On real nodes the emptied one was then not ready after 500 s, and a liar could have kept it so. That was left off.
A mend probably needs longer deadlines at the carrier, which keeps nothing of a fetch that stalls.

**Test.** `known_issue_n_moor3_…`, in `swarm/tests/pace.rs`, which is expected to fail.
