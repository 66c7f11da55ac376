# K1: a wiped node was ready before it had read its peers' lists

**Found by** the test of custody, and that of the whole record.

**How it showed.** It was ready with none of its blocks while long lists were still coming, or while half of the stake was down.

**Cause.** A round ended after 3 to 120 s without a quorum.

**Fix.** `Round::Partial` is gone. A round ends only after a [check](../what-a-node-knows.md).

**Tests.** `no_timeout_makes_a_node_ready_…` and `a_slow_list_is_awaited_to_its_end` in `crates/custody/src/tests/lists.rs`.

**Cost.** A node that starts while over a third of the stake is down is not ready.
