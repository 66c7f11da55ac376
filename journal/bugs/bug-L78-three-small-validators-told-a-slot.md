# L78: three validators with 3 of 403 stakes told an archive a false slot

**Found by** the test of followers.

**How it showed.** The archive was cut off from two of its three upstreams for 7 s. It took slot 1,000,000 from three small validators, and later deleted its blocks.

**Cause.** Drawn validators were counted by number, and only those that were heard.

**Fix.** They need a majority of the whole draw, by number and by stake. A false slot is also taken back, and no longer shortens a term.

**Test.** `test_three_validators_with_no_weight_cannot_make_an_archive_delete`, `a_few_drawn_validators_tell_no_slot_while_the_others_are_silent`.

**Cost.** In a large set, a follower that hears too few named upstreams needs seven of twelve drawn validators, and needed three. It draws for longer before it has a slot.
