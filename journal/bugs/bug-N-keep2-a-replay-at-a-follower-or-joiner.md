# N-keep2: a replay still runs down the leases of a follower or a joiner

**Who found it.** A tester, in the mend of L13. `1192605` has it too.

**How it showed.** A supplied block was deleted while the chain stood still: at a follower whose upstream was replaying too, and at a node that was in no set
yet.

**The cause.** Any connected upstream backed a follower's slot, and a node in no set needed no backing.

**The fix.** A follower needs an upstream that has caught up. Only a node whose last set has expired goes by its chain alone. An upstream that is cut off from
every validator while it replays still says that it has caught up.

**Tests.** `a_node_that_has_yet_to_join_counts_no_height` in `swarm/tests/debts.rs`, and `heights_do_not_count_while_no_upstream_has_caught_up` in
`follower/tests.rs`.

**What it cost.** A node that is in no set, and has been in none since it started, keeps what it was supplied until it joins one.
