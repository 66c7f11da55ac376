# W302: an old tombstone hides an archive's loss

**Found by** the test of stalls, on real processes.

**How it showed.** Some bytes expired at a follower. It became an archive, stored the same bytes for later slots, and lost that segment. It called them *expired* within their term.

**Cause.** A block of the feed's log counted as deleted if its root had a tombstone, and one from the disk names no slot. Without that check, a block that was deleted just before its term was raised would get "ask again" for the whole new term.

**Fix.** Tombstones no longer bear on losses. [The inventory](bug-W422-an-archive-denies-what-its-feed-does-not-name.md) notes each deletion by slot and root. A block that only the feed's log names counts as deleted if a block of its slot or a later one has been. That needed no new format for tombstones.

**Test.** `tests/run --bug W302`.
