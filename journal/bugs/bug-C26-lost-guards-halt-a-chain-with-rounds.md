# C26: with rounds, guards that were lost everywhere halted the chain

**Found by** a tester.

**How it showed.** Three validators of four restarted without `guard`. Each refused every round of the next eight heights, and no height could pass unless one of them signed.

**Cause.** The doubt is counted in heights, and takes them whole.

**Tried, and undone.** The doubt took the next eight rounds, counted from the last slot that the file `slots` or custody showed, and the first round of each of the next eight heights. A reviewer found two ways to sign twice:

1. `publish` takes any named round of a coming live height. A node that had signed round 1 of the next height, and lost its guard and that custody, was allowed that slot again.
2. If `slots` was stale or lost too, and the chain began its rounds again, rounds above 8 were open.

**Tried again, and undone.** The node signed late rounds once peers with two thirds of the stake had shown what it signed. A tester made it sign twice a round that only a minority had seen (N-seal3). It also did nothing for a guard that was full and damaged (N-seal2).

**Fix.** A second file, `rounds`, has the last round that may have been signed, other than a height's first. It is synced before each such signature, so a lost guard can spare the rounds beyond it on nobody's word.
The guard keeps its floor, which earlier builds heed. It still refuses every first round, and 8 rounds after the slot that it first refused.

**Cost.** One more sync before a round that is not its height's first. A lost guard costs nine rounds of the first height, and the first round of each of the next eight.

**What is left.** With both files lost the chain still halts, which is less bad than a second signature. An earlier release leaves `rounds` out of date, so it must be deleted on going back. The next start of this one mends it if the guard is intact.

**Tests,** in `crates/node/tests/nodes/chain.rs`: `a_lost_guard_spares_the_late_rounds_…` and `a_lost_guard_halts_no_height`; `a_lost_guard_doubts_every_round_that_may_have_been_signed`; and `known_issue_c26_…`, which is expected to fail. The first two fail if no round is spared.
