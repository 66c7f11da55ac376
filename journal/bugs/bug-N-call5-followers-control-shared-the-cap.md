# N-call5: many followers of a validator that has turns lost the blocks of every proposer

**Who found it.** A tester.

**How it showed.** Four validators took turns in slots of 200 ms. 64 followers of one lacked 12 to 90% of the blocks, and many were not ready.

**The cause.** That validator's upload is always capped. Others' blocks paid for the control on a follower's link, but the packets still waited for the cap's 21 kB/s.

**The fix.** Control that a block has paid for goes at once, as it does to a validator. The announcement of a capped block no longer ends that credit.

**Tests.** `control_that_a_block_has_paid_for_does_not_wait_for_the_cap`, in `follower/tests/proposer.rs`.

**What it cost.** Nothing.
