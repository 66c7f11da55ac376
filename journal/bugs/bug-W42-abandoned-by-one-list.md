# W42: readers were told that certified blocks were abandoned

**Found by** the test of the whole record, and that of streams.

**How it showed.** It happened at two nodes that restarted together, after an upstream's restart, and behind a leaver.

**Cause.** One peer's list was enough, and one from before the outage counted until the next tick. A leaver listed only blocks of which it had chunks.

**Fix.** A [check](../what-a-node-knows.md) needs a quorum's lists since the last gap, and a gap is noted at once. A validator outside a set lists its bare headers to followers, after a check of its own.

**Tests.** `two_nodes_that_restart_together_…` in `crates/custody/src/tests/lists.rs`. `a_leaver_and_its_follower_…` in `crates/node/tests/nodes/streams.rs`.

**Cost.** Each gap costs a comparison with every link, not with three.
