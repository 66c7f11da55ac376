# W422: an archive denied a lost block that its feed did not name

**Found by** the reading of [W217](bug-W217-an-archive-denies-a-block-that-is-lost-whole.md)'s fix.

**How it showed.** An archive lost its segments. It called a supplied block *missing* within its term. So it did a published one if the feed's log was lost too.

**Cause.** Only the feed's log outlasted a block's claims. It names no supply and no unjudged header, and has no record of deletions.

**Fix.** An archive's store keeps an *inventory*: a log of each whole block's claims, and of their deletions. What it has and the index lacks gets "ask again", until it is back or its slots are over. The feed's log remains as a second source.
At first an inventory that could not be read made the archive refuse every list while it was ready, which the test of this fix found. That is now a `file_fault`, like any unread file.

**Test.** `tests/run --bug W422`.

**Cost.** About 75 bytes for each block, twice over before the log is replaced, and one sync in each second that has a change.

**What is left.** Damage that takes a block together with every file that names it leaves a directory that never had the block.
