# N-narrow4: a returning node holds up the next block

**Who found it.** The test below, once changes elsewhere had shifted the simulator's draws.

**How it showed.** The block after two nodes had returned was late at three validators, of 276 pairs in all.

**Cause.** Lane-mates copied the previous block's seeds to a returning node, ahead of their relays of the new block. The proposer also gave its last seeds to entries that had only just connected.

**Fix.** A late lane-mate gets no copies of a block that is past its deadline and would run into the next. Once the next has begun, such a block counts as old if only latecomers ask for it. In a full mesh, after 0.6 s, a proposer prefers entries that were linked a second before the block began. One pair is still late, at 2.014 s, so the known issue of short pauses stays.

**What failed.** A first version lacked the second rule, and began the third after 1.5 s. On 8 fresh paired seeds it cut the late pairs from 23 to 11, but it left three late in `M5-catching-up-with-short-pauses`, which now has none. With slots of 6 s the rules for latecomers took `faults/region-returns` just over its bound, so for a time they applied only to slots of 2 to 4 s. The cause was [another bug](bug-N-late1-a-fetch-that-waits-for-its-turn-is-taken-to-be-starved.md).

**Test.** `faults/live-blocks-with-short-pauses`, which failed before.

**Cost.** The late lane-mate must ask for those chunks.
