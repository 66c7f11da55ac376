# W22: a follower of a node that was behind said missing

**Found by** a tester.

**How it showed.** A validator and its follower came back with empty disks, far behind the network. The validator said `catching_up`. The follower was ready, and called a certified block missing.

**Cause.** An upstream told its followers its own slot, even while it knew that it had not caught up, and a follower took any answer.

**Fix.** An upstream says Unsure to its followers while it has not caught up, and takes that back once it has. A follower has caught up only while an upstream that has is not beyond its live slots. So it holds down a line of followers too.

**Tests.** `a_follower_is_told_whether_its_upstream_has_caught_up` and `a_follower_has_not_caught_up_while_no_upstream_in_its_slot_has`.

**Cost.** A follower is not ready while all its upstreams are starting. An upstream of an earlier release counts as caught up.
