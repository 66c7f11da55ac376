# K26: a wiped follower was ready without its supplies

**Found by** a reading of the guarantees, and then the test of disks.

**How it showed.** A follower and its upstream were supplied with a block. The follower came back on an empty disk, was ready, and listed no chunk.

**Cause.** A follower had no keepers, so nothing outside its disk showed the supply.

**Fix.** [Its upstreams keep the records](../owed-by-its-own-term.md#a-followers-keepers), and a start reads them before it is ready.

**Test.** `test_u41_a_wiped_follower_…`, `test_a_follower_has_its_supplies_when_ready_…`, and one beside the last release.

**Cost.** Two kinds of message, once on each link. A follower's supply waits for a round trip and a sync.

**What is left.** An upstream of the last release, or one with no place for the follower, keeps no record: see [K29](bug-K29-upstreams-that-keep-no-records.md). An upstream that is wiped has the records again only once the follower has found it, some seconds later.
