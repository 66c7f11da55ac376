# C26: with rounds, guards that were lost everywhere halted the chain

**Found by** a tester.

**How it showed.** Three validators of four restarted without `guard`. Each refused every round of the next eight heights, and no height could pass unless one of them signed.

**Cause.** The doubt is counted in heights, and takes them whole.

**Tried, and undone.** The doubt took the next eight rounds, counted from the last slot that the file `slots` or custody showed, and the first round of each of the next eight heights. A reviewer found two ways to sign twice:

1. `publish` takes any named round of a coming live height. A node that had signed round 1 of the next height, and lost its guard and that custody, was allowed that slot again.
2. If `slots` was stale or lost too, and the chain began its rounds again, rounds above 8 were open.

Refusing later rounds of coming heights would close the first, but not for what an earlier release has signed, and not the second. A halt is less bad than a second signature, so the bug is open.

**Tests.** `known_issue_c26_…` in `crates/node/tests/nodes/chain.rs`, which is expected to fail. `a_lost_guard_doubts_every_round_that_may_have_been_signed` has both ways to sign twice.
