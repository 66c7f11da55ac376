# N-moor5: a disk that is slower still is given up

**Closed** when custody and signing were rebuilt. [The review of the known issues](../known-issues-after-the-ledger.md) has its test or argument. The rest of this file is from before that.

**Who found it.** A tester, in the attack on the fix of [N-yard2](bug-N-yard2-a-slow-disk-passed-for-a-liar.md), which had left it.

**How it showed.** The other holder of 30 supplied blocks of 2 kB took 100 to 300 ms for each read. An emptied node was ready after 130 s without 29 of them, and replacing the slow disk lost those. With 30 or 50 ms it held.
Of 100 blocks of 2 MB at 100 ms, 61 had come when the ten minutes were over.

**The cause** (by reading). No request ends within its deadline, so the lister does not count as being at work, and a fetch that stalls keeps nothing.

**What was tried.** Any piece from the lister counted as work. On real nodes the emptied one then waited for 417 s, and still lost 29. That was left off.
A mend probably needs longer deadlines for such fetches, at both ends.

**Test.** `known_issue_n_moor5_…`, in `swarm/tests/pace.rs`, which is expected to fail.
