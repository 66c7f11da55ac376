# W23: a node whose peers all had other settings was ready, and said missing

**Found by** a tester.

**How it showed.** `max_block_bytes` was raised at three nodes of four. The fourth knew that all its peers differed, was ready, and called a larger certified block missing.

**Cause.** Other settings were counted for the status, and weighed by nobody.

**Fix.** They are weighed as other sets are: over a third of the stake, and more than agrees. Such a node has not caught up, so it is not ready and says "ask again". It still signs, since its blocks are sound.
Where settings differ, Rosters now has the limit itself, so that a validator whose limit is only higher is not outvoted.

**Test.** `a_node_is_outvoted_on_settings_unless_only_its_limit_is_higher` in `crates/protocol/src/swarm/tests/rosters.rs`.

**Cost.** 12 bytes in Rosters, where settings differ or proposers are named. In a rolling change of any other setting, or to a lower limit, the first nodes are not ready until half of the stake has followed.
