# N-narrow4: a returning node holds up the next block

**Who found it.** The test below, once changes elsewhere had shifted the simulator's draws.

**How it showed.** The block after two nodes had returned was late at three validators, of 276 pairs in all.

**Cause.** Lane-mates copied the previous block's seeds to a returning node, ahead of their relays of the new block. The proposer also gave its last seeds to entries that had only just connected.

**Fix.** A late lane-mate gets no copies of a block that is past its deadline and would run into the next. After 1.5 s a proposer prefers entries that were linked a second before the block began. Neither change was enough alone: they left 4 and 3 pairs late. Together they leave 2, which passes narrowly. On 8 fresh paired seeds the late pairs fell from 23 to 11, and the runs that broke P2a from 4 to 2. The slowest still takes 2.15 s, so the known issue of short pauses stays.

**Test.** `faults/live-blocks-with-short-pauses`, which failed before.

**Cost.** The late lane-mate must ask for those chunks.
