# C163: a moved relay of the second tier was never found

**Found by** the test of followers.

**How it showed.** Its follower said `no_upstream` after 50 s, in a network that is not public.

**Cause.** Only the relay's own upstream had its record, and a follower asks only validators.

**Fix.** Relays pass their followers' records up, and validators give them to lookups. A validator does not probe them, or strangers could spend its ration. Only a follower that names the key asks for it, and that probes it as before.

**Test.** `test_a_follower_finds_a_relay_of_the_second_tier_that_has_moved`, `followers_records_climb_…`.

**Cost.** Up to 16 kB for each follower's link. Beyond 64 advertising followers below one link, the further ones are not found.
