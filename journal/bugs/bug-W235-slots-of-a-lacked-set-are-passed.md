# W235: the feed passes the slots of a lacked validator set in silence

**Found by** the test of followers.

**How it showed.** A follower with no chain missed over 64 sets. About 16 certified blocks got no line.

**Cause.** Their headers were judged by the set before, and seemed out of turn. So they were neither accepted nor reported as unjudged.

**Fix.** A listed header counts as unjudged while its slot's set is lacking, and no slot counts as heard meanwhile.

**Test.** `test_the_feed_skips_no_slot_in_silence_if_each_slot_has_a_new_set`.

**Cost.** None.
