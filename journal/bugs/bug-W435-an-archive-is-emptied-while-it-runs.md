# W435: an archive that is emptied while it runs denies a supply after its next start (open)

**Found by** the test of [W422](bug-W422-an-archive-denies-what-its-feed-does-not-name.md)'s fix.

**How it showed.** The running archive said "ask again" for the lost blocks. After a restart, the supplied one was *missing*.

**Cause.** The inventory is only on the disk, so the new directory gets only its later changes. The feed's log is in memory too, and is written again.

**Not fixed,** and not yet tried. The inventory would have to stay in memory, or take the losses that the index reports.

**Test.** `tests/run --bug W435`, expected to fail.

The same test found that an archive which has run 0.2.0 for a while, and returns with a longer term, says "ask again" for the blocks that 0.2.0 deleted. Delete its `NUMBER.inventory` files before the return.
