# L84: a follower on a new or old disk went by the first upstream that linked

**Found by** the test of the fix of K26.

**How it showed.** Only one of two upstreams had the record of a supply, and the other linked a second sooner. A wiped follower was ready and listed no chunk. One on a backup deleted the only copy.

**Cause.** A round waited only for linked upstreams, and its end ruled out lost pins.

**Fix.** Nothing that a start finds is deleted until every upstream has returned its records, or a retention has passed. On an empty or copied disk, readiness also waits 5 s for the other upstreams.

**Test.** `test_late_keeper.py`.

**Cost.** A new follower with an upstream down is ready 5 s later. One that restarts so keeps its earlier blocks for up to one more retention.
