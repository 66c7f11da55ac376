# N-oath1: a pledge that came before its set's first slot was never weighed

**Found by** a tester.

**How it showed.** A node behind NAT lacked a set, and its chain began that set's first slot a moment after its peers'. It stayed ready, and certified with 2 of 1,003 of the true stake.

**Cause.** A pledge counts from its set's first slot. But the stakes were weighed again only when a message came or the node's own sets changed, and neither happened as the slot began.

**Fix.** A node that has been brought pledges weighs them as each slot begins.

**Test.** `a_pledge_that_comes_before_its_sets_first_slot_…`, in `swarm/tests/rosters.rs`.

**Cost.** One pass over the peers' words in each slot, at such a node.
