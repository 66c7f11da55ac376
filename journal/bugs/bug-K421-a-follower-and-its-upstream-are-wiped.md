# K421: a follower was ready without a supply whose record its upstream had lost

**Found by** the reading of [K29](bug-K29-upstreams-that-keep-no-records.md)'s fix. It was a part of K40.

**How it showed.** A follower and its upstream were wiped together. The follower's guard folder was intact, and it was ready without its supply. So it was if the upstream linked late.

**Cause.** It wrote to that folder only while it had no keeper.

**Fix.** It always does. A supply that an upstream has recorded does not need the folder.
The folder counts no time while the follower is down, so at first it brought back supplies that had long expired, which the test of this fix found. A record is now over once peers say that its slot has had its time.

**Test.** `tests/run --bug K421`.

**Cost.** One more sync for each supply at a follower.
