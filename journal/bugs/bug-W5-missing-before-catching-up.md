# W5: a node said missing before it had caught up

**How it showed.** With an empty disk and no peer yet, a node said *missing*. So did one that was 500 slots behind, which was also ready if one peer in three was behind too. A follower never noticed.

**The cause.** A get did not ask whether the node had heard from anybody. Being behind took three quarters of the peers, and followers were not told of slots.

**The fix.** A get that finds nothing says *missing* only if the node had caught up when it began, and still has. Otherwise it gives `Error::CatchingUp`, which is 503 `catching_up`, as does `/header`.
*Expired* is still said by a node that is behind, where over a third of the stake shows it. [W3](bug-W3-expired-on-a-few-peers-word.md) has the new rule for being behind. Upstreams send Synced to their followers, which earlier
releases ignore. The simulator's clients record the refusal, and the checker allows it only where the harness gave cause.

**Tests.** `nodes/catching_up.rs`.

**The cost.** A new transient error, and one small message to each follower for a height, every 1.5 s at most. A follower of an earlier release's node still cannot tell that it is behind.

A second reader found the checker's excuse too wide: a validator that was outside any set of a run might refuse at any time. Only the sets in force during the call, or the 12 s before it, count now
(`being_outside_the_set_excuses…`).

**The first reproduction no longer fits.** It began a new network with two validators of four at slot 500, and published at once. That turn is now withheld (W2), since it cannot be told from two
wiped nodes of an old chain. With slot 496 told first, the same script shows the bug at 702784d, and not now.

**What is left.** `catching_up` is neither the bytes nor *missing*, one of which is promised. Tests: `known_issue_w5_…`.

**Tried.** A node that had run for 12 s said *missing* whether or not it had caught up. Both tests then passed, and so did the others of readiness and `nodes/catching_up.rs`. It was not kept, since it only puts the bug off by 12 s, as any such rule must:

1. The root was never published.
2. The root is certified and retained. Its holders are those that the node has not heard from yet or, if it is behind or outvoted, validators of a set that it has not been given.

Up to any timeout the node gets the same messages in both. It has no bytes in either, so the only promised answer is *missing*, and a node that gives it in the first gives it in the second. That is the bug above: *missing* for a block that the network holds, from a node
that knows that it has not caught up. The two demands contradict each other, and the one that gives no wrong answer was kept.
