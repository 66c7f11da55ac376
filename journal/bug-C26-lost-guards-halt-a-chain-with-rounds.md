# C26: with rounds, guards that were lost everywhere halted the chain

**Found by** a tester.

**How it showed.** Three validators of four restarted without `guard`. Each refused every round of the next eight heights, and no height could pass unless one of them signed.

**Cause.** The doubt is counted in heights, and takes them whole.

**Tried, and undone.** The doubt took the next eight rounds, counted from the last slot that the file `slots` or custody showed, and the first round of each of the next eight heights. A reviewer found two ways to sign twice:

1. `publish` takes any named round of a coming live height. A node that had signed round 1 of the next height, and lost its guard and that custody, was allowed that slot again.
2. If `slots` was stale or lost too, and the chain began its rounds again, rounds above 8 were open.

**Fix.** Nothing on the node's own disk can show which rounds are unsigned, but its peers can, as they do for a node that has lost its whole disk. The guard keeps its floor, which earlier builds heed.
Below it, it takes the current round once peers with two thirds of the stake have vouched and shown what the node signed. That round must be beyond all of those in its height, not a height's first, and over 8 beyond the slot that was first refused and the last that was told before the start.
It does so only while its list of reservations is not full, since the floor then stands for nothing that it has forgotten. Such a node risks less than one with an empty disk: it signs again only what none who answered has seen, and only in those late rounds.

**Cost.** Nine rounds or more of the first height, and the first round of each of the next eight.

**What is left.** With nobody to vouch the chain still halts, which is less bad than a second signature.

**Tests,** in `crates/node/tests/nodes/chain.rs`: `lost_guards_give_way_in_late_rounds_…`; `a_lost_guard_doubts_every_round_that_may_have_been_signed`, which has both ways to sign twice; and `known_issue_c26_…`, which is expected to fail.
