# N-rim2: in a large set, a refill of many validators' supplied blocks crawls

**Closed** when custody and signing were rebuilt. [The review of the known issues](../known-issues-after-the-ledger.md) has its test or argument. The rest of this file is from before that.

**Who found it.** A tester, in the attack on the fix of [N-yard3](bug-N-yard3-a-large-set-lost-supplied-blocks.md). The long wait came with that fix, and without it far more is lost.

**How it showed.** Among 130 validators, 645 blocks of 2 kB took an emptied node 176 s. It was then ready without 12, and emptying the holder of one lost it. That was one run. With 258 it had all after 39 s.

**The cause** (by reading). A lister's link is kept for 4 s. A stray whose turn comes later is sought among all links alike, and its lister is dialled again but is not asked first. After 60 s it is given up.

**It is open.** No mend was tried. Two are left to try: ask a lister as soon as it links, or keep its link while its strays wait.

**Test.** None. Two scripted ones, with 240 and 600 blocks among 25 validators, ran for over a minute, and were not kept.
