# W210: a follower stayed in a false slot, and was ready with no blocks

**Found by** the test of followers.

**How it showed.** After the validators had undone a false jump, a follower with no chain stayed at slot 1,000,000. It got none of the next 48 blocks, and `/readyz` said 200.

**Cause.** Tips never took a slot back, and readiness did not ask whether the follower was ahead.

**Fix.** It goes back once enough keys are in an earlier slot and too few in its own. A follower that is a jump ahead of all its upstreams is not ready.

**Test.** `test_a_follower_that_a_false_jump_has_left_ahead_is_not_ready_without_blocks`, `test_a_follower_comes_back_from_a_false_jump_and_gets_every_block`, `a_follower_goes_back_with_most_of_its_upstreams_and_not_with_one`.

**Cost.** A follower is also unready, or goes back, while all its upstreams replay their chain.
