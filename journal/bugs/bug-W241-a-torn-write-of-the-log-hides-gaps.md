# W241: a torn write of the feed's log can hide gaps and outages

**Found by** reading, for [the complete feed](../a-complete-feed.md).

**How it showed.** It was not seen on real processes. A write of over 256 entries has several frames, and a crash can keep only the first.

**Cause.** Every frame had the final watched slot, so the lost gaps and outages were never made again.

**Fix.** Only the last frame calls further slots complete.

**Test.** `a_write_that_is_torn_between_its_frames_calls_no_further_slot_complete`.

**Cost.** None.
