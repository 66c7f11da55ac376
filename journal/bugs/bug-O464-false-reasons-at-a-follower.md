# O464: a follower said `ahead` or `no_upstream` falsely

**Found by** runs of faults under load.

**How it showed.** After all nodes had stopped, a follower whose upstream was back alone said `ahead`. Once, just after a partition, one said `no_upstream` for a second.

**Cause.** `ahead` read the least slot that any upstream had proved, and one that is down has proved none. `no_upstream` asked for a measured round trip, while custody, tips and bulletins count a link from its handshake until it falls silent.

**Fix.** `ahead` needs all upstreams that are heard to be before the live slots. Readiness uses the same rule for a live link as the other parts. The one record of `no_upstream` was not traced, so this is its likely cause only.

**Test.** `test_a_follower_whose_upstream_is_back_alone_…`, `an_upstream_is_in_touch_from_its_handshake_on`.

**Cost.** None.
