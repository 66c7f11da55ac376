# N-lot1: the lot among entries made an honest block late

**How it showed.** `small_blocks_wait_for_a_large_one` broke P2a on one of its 12 seeds: 2.09 s for 2 MB from a proposer on 10.1 Mbps, among small blocks every 250 ms.

**Cause.** The mend of [T8](bug-T8-liars-that-share-a-lane.md) gave every entry of a small network its first burst by lot. So a lane could begin at a slow or far entry, and a node that was
keeping its uplink for its own block was given the seeds of others. That cost 22 ms on average, in a test that had little to spare.

**Fix.** A lane's first burst goes by cost, as in large networks, and no lot falls on an entry that offers no uplink. The even spread still holds.

**Test.** That one. On 48 seeds the mean p99 is 1.828 s at `702784d`, 1.850 before this and 1.841 after, and none now breaks P2a (simulated).

**Cost.** A liar that seems cheap gets a lane's first burst. The scenarios of `few/` hold. With T8's liars that say that half were lost, on 280 paired seeds, the mean p99 moved by 3 ± 18 ms,
but one block of 840 took 3.08 s, where the worst before took 2.39 (simulated). That is too few to tell a cost from chance. The seed is kept: `attacks/three-of-nine-lose-seeds-across-the-world`. It has passed since a later change moved its draws; 700 other seeds passed before that change and after.

**What failed.** Letting only every second burst go by lot, or sparing the first two, gained under 7 ms. A higher bar for an entry's uplink gained nothing more.
