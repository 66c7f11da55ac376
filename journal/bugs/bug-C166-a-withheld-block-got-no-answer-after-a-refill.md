# C166: an emptied node never called a withheld block missing

**Found by** the simulator's seed 107000025, in CI.

**How it showed.** A proposer said that it had its block, and sent too few chunks. Five emptied nodes ended each get with "ask again". In a longer run they still did so 100 s after their start, though repair had given the block up after 25 s.

**Cause.** A node denies no block from before its start while a search for it may succeed. The proposer's offer kept that search alive.

**Fix.** That rule ends when repair gives the block up. The seed's own run ends 16 s after the start, while "ask again" is still right. So the checker no longer needs a later answer if the run ends within 60 s of the start, with a get still open.

**Test.** `a-withheld-block-is-missing-after-a-refill-107000025.toml`, which is that seed with a run that is long enough to need the answer.

**Cost.** None. A block for which repair has no job has no such bound; that case was not run.
