# N-tail4: a follower waited for the certificates of other blocks

**Who found it.** A tester, beside [N-call2](bug-N-call2-a-block-expires-under-its-cap.md).

**How it showed.** One validator proposed in every slot of 50 ms, and a certificate took longer than that. Its only follower had each block 6 s late, and none at all where 5 s were retained.

**The cause.** Followers got nothing of a capped block while any of the node's own blocks lacked a certificate. With overlapping slots one always does.

**The fix.** Only that block's certificate counts, since each block has an allowance of its own.

**Test.** `a_follower_waits_for_a_blocks_certificate_and_not_for_that_of_the_next`.

**What it cost.** Followers now draw on a certified block, at the scavenger's pace, while the next is going out.
