# K420: a follower confirmed a supply of which nothing outside its directory had a record

**Found by** the reading of [K29](bug-K29-upstreams-that-keep-no-records.md)'s fix. It was a part of K40.

**How it showed.** Beside an upstream of 0.2.0, a follower with a read-only guard folder confirmed a supply. After a wipe it was ready without the block.

**Cause.** The store did without a folder that it might not write to, and one answer stood for the syncs of both logs. So custody took the record for kept.

**Fix.** The store names the roots that it has synced in the folder, and only those count.

**Test.** `tests/run --bug K420`, and `a_record_counts_as_kept_only_once_…`.

**Cost.** Such a follower's supplies fail with `unrecorded`, until it has a folder or a place at an upstream of this release.
