# W211: a follower was ready without a retained set, and its feed skipped that set's blocks

**Found by** the test of followers.

**How it showed.** After a stop of 85 sets, its feed left out about 16 certified blocks in silence. `/readyz` said 200, while gets said `lacks_set`.

**Cause.** Only the newest 64 sets could be fetched, and readiness asked only about the current slot's set.

**Fix.** A follower asks its upstreams which set a slot had, and fetches that on the word of most. It is not ready while it lacks a retained set.

**Test.** `test_the_feed_skips_no_slot_in_silence_if_each_slot_has_a_new_set`, `test_a_follower_that_is_ready_has_every_retained_set`, `sets_that_no_tip_names_are_fetched_on_the_word_of_most_upstreams`.

**Cost.** Two new messages, and two round trips for each such set. If most upstreams have the last release, or no place for the follower, it is unready until those sets expire.
