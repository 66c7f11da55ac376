# N-lock3: one stale upstream let a follower with a low limit call headers missing

**Who found it.** A tester, in the mend of [N-gate2](bug-N-gate2-a-stale-upstream-hid-a-lacking-set.md).

**How it showed.** A follower and one of its two upstreams had missed a raise of `max_block_bytes`. The follower gave 404 for all 23 certified headers over its limit.

**The cause.** That mend compared only the validator sets.

**The fix.** An upstream is no source of headers either if the follower's settings may turn down its blocks.

**Test.** `nor_while_only_such_upstreams_have_a_limit_as_low_as_its_own`, in `follower/tests.rs`.

**What it cost.** Nothing.
