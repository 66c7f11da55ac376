# W217: an archive denies a block that damage has taken whole

**Open.** The last release has it too.

**Found by** the test of the late fixes.

**How it showed.** Eight pages were zeroed among blocks of 2 kB. Within their term, gets said `missing` or `expired`, and the feed gave the gap `expired` in place of `lost`. With one page, nothing was denied.

**Cause,** by reading. The damage takes the block's claim too, so the ledger has no entry for it. [W216](bug-W216-an-archive-denied-a-damaged-block.md) mended only blocks that still have one.

**Fix to try.** None was tried. The feed's log still names the block, so an archive could restore the claim from there.

**Test.** `test_an_archive_denies_no_small_block_that_damage_has_taken_whole`.
