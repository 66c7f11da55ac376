# N-tail5: the follower of a busy proposer with a full disk fell ever further behind

**Who found it.** A tester, in the fix of [N-call3](bug-N-call3-followers-of-a-busy-proposer-fell-behind.md).

**How it showed.** A validator with a full disk proposed 1 MB in every slot of 200 or 350 ms. Its follower got about eight blocks in 15 s, though the other validators had all.

**The cause.** Each block had left the proposer's memory when its cap ended. Only a Find made it fetch one again, and the follower sent none for the blocks that it had asked for or queued.

**The fix.** An upstream seeks a block that it had and has lost, if a follower's Follow is open and no cap holds it back. That has the budget of a Find: four a second for all followers.

**Test.** `one_that_has_left_memory_is_fetched_again_for_a_follower_that_waits_for_it`, in `swarm/tests/verdicts.rs`.

**What it cost.** Nothing. With more than four such blocks a second the follower still falls behind, until the disk has room or it has another upstream.
