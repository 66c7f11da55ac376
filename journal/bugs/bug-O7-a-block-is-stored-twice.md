# O7: a block that was supplied as it arrived was stored twice

**Who found it.** The test of the disk.

**How it showed.** With syncs of 0.3 s, ten blocks took 26 MB and not 13 MB.

**Cause.** Saves that shared a sync each left out only what was synced already.

**Fix.** They also leave out what an earlier save of the same append adds.

**Tests.** `saves_that_share_a_sync_write_the_same_chunks_once`.

**Cost.** None.
