# N-port1, N-heart2: two validators that were cut off together called headers missing

**Who found it.** Two testers, in the mend of [N-tail6](bug-N-tail6-a-validator-called-headers-missing-after-a-cut.md).

**How it showed.** Two of seven validators were cut off for 64 heights. They gave 404 for those headers during the cut and for 20 s after it. One restarted in that time, and its follower then lacked a quarter of the rounds for good.

**The cause.** A validator counted as cut off only if it had no link at all.

**The fix.** It also does while it has no live link to over a third of the stake, which can certify a block without it. Those that it cannot link to, where both are behind NAT, do not count. In a set of over 128 it does with under eight links.

**Test.** `nor_does_one_that_is_cut_off_together_with_others`, in `swarm/tests/debts.rs`.

**What it cost.** `/header` of an unknown root gives 503 while over a third of the stake is down, and for N-tail6's time afterwards. Gets are not affected.
Meanwhile a new follower gets only the newest 4,096 heights unasked. [N-reach1](bug-N-reach1-a-restart-made-all-doubt-their-headers.md) and [N-reach2](bug-N-reach2-a-cut-behind-nat.md) followed.
