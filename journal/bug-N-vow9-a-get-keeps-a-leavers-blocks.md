# N-vow9: one get at a validator that has left keeps its supplied blocks for good (open)

**Who found it.** A tester, in the fix of [N-keep9](bug-N-keep9-a-leaver-has-nobody-to-ask.md).

**How it showed.** With told slots, a validator left its last set and was cut off. Its client read a supplied block once, and the block was still there 390 slots later. Unread, it went on time.

**The cause** (by reading). The first get saves more of the block, which begins its lease again. A node with nobody to ask counts heights only if no lease has begun since peers last backed it.

**Not mended,** and no change was tried. That get has said *available*, so the block is owed anew, and nothing shows the node whether the heights after it are a replay. Counting them could delete it early, which is what N-keep9's fix prevents.

**Test.** `known_issue_n_vow9_…`, which is expected to fail.

**What it costs.** Such a node's disk does not empty. The blocks stay within their room.
