# C40: a drain in a large set never asks enough validators

**Who found it.** The test of large sets.

**How it showed.** Among 200, with 45% behind NAT and 30% offline, a drain of one block did not end.

**The cause.** It asked 128 validators at most, and those out of reach used up the places and the dials.

**The fix.** It skips those that it cannot dial, replaces those that do not link within a second, and has no limit.

**Tests.** `a_drain_in_a_large_set_asks_as_many_validators_as_it_needs`.

**What it cost.** A drainer may link to a third of the stake.
