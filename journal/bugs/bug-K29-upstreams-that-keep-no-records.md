# K29: a follower whose upstreams keep no records lost its supplies with its disk

**Found by** the reading of [K26](bug-K26-a-wiped-followers-supplies.md)'s fix.

**How it showed.** A follower's only upstream ran 0.2.0. The follower confirmed a supply, lost its data directory, and was ready without the block.

**Cause.** Such an upstream keeps no record, and neither does one that has no place for the follower. Nothing outside the directory showed the supply.

**Fix.** A follower with no keeper syncs the record in a second log, where a validator has its second guard file. The supply waits for that, and a start takes those records as a keeper's. For upstreams that do keep records and fail to, see [K33](bug-K33-a-supply-under-a-wrong-clock.md).

**Test.** `tests/run --bug K29`, and `beside_an_upstream_that_keeps_no_records_…`.

**Cost.** One more sync for such a supply, and a folder. While that folder is full, those supplies fail. At first the follower was then not ready either, which the test of this fix found.

**What is left.** K40: the follower loses that folder too. Release 0.2.0 stores nothing for a follower, and bulletins go one way, so no other host can have the record. Only refusing the supply would close it. That would stop the supplies of every follower that is upgraded before its upstreams, and for good those of a follower with no place. `tests/run --bug K40` is expected to fail.

A follower that still has no place gets the record back, and cannot fetch the block: bulletins answer no search. It is ready without it, and its gets say "ask again".
