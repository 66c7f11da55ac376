# L77: an archive that had missed over 64 sets deleted their blocks

**Found by** the test of followers.

**How it showed.** With a new set in each slot, an archive was stopped for 85 slots. It fetched every block, and deleted about 16 after one retention.

**Cause.** Tips name the newest 64 sets. The headers of older ones seemed out of turn, so their blocks had no archive's term.

**Fix.** That of [L73](bug-L73-an-archive-deleted-unjudged-blocks.md) keeps the blocks, and that of [W211](bug-W211-ready-without-a-retained-set.md) fetches the sets.

**Test.** `test_an_archive_keeps_the_blocks_of_a_short_stop_if_each_slot_has_a_new_set`.

**Cost.** None beyond those.
