# W217: an archive denied a block that damage had taken whole

**Found by** the test of the late fixes. Release 0.2.0 has it too.

**How it showed.** Eight pages were zeroed among blocks of 2 kB. Within their term, gets said `missing` or `expired`, and the feed gave the gap `expired` in place of `lost`. With one page, nothing was denied.

**Cause.** The damage takes the block's claim too, so the ledger has no entry for it. [W216](bug-W216-an-archive-denied-a-damaged-block.md) mended only blocks that still have one.

**Fix.** The feed's log is another file, and names each block for the archive's term. At a start, the feed's thread lists those whose bytes or header the disk lacks. At first it looked only for the bytes, which the test of this fix showed with a chain that repeats them. Gets, headers, `/custody` and their slots' lists say "ask again" until they are back or their entries are over.

The claim cannot be restored, since the log has no signature. To doubt every root after any hole in a segment would have ended *missing* for a whole term, and would not notice a deleted segment.

**Test.** `tests/run --bug W217`, and `an_archive_denies_no_block_that_only_the_feeds_log_still_names`.

**Cost.** An archive denies nothing until it has read the log.

The log names no supplied block, and none whose header is unjudged: [W422](bug-W422-an-archive-denies-what-its-feed-does-not-name.md).
