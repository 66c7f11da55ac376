# O5: items sent ahead again

**Found by** the test of streams.

**How it showed.** The same items, given twice, were refused as too much.

**Cause.** They were counted before repeats were left out.

**Fix.** A call that does not fit is tried again without the items that were taken before.

**Test.** `mistakes::items_that_went_ahead_before_take_no_room`.

**Cost.** Such a call hashes its items once more.
