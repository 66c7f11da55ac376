# C163: a moved relay of the second tier is never found (open)

**Found by** the test of followers.

**How it showed.** Its follower said `no_upstream` after 50 s, in a network that is not public.

**Cause.** Only the relay's own upstream has its record, and a follower asks only validators.

**Fix.** None was tried. A relay could pass its children's records up.

**Test.** `test_a_follower_finds_a_relay_of_the_second_tier_that_has_moved`.

**Cost.** None.
