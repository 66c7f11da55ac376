# W120: a round that is listed early raises no `available`

**Found by** the test of clients.

**How it showed.** After a pause, a validator held and listed three certified rounds, and raised no `announced` or `available` for them.

**Cause.** Peers listed them while they were beyond its live slots. An accepted copy had its events only if it was before those.

**Fix.** It has them on either side.

**Tests.** `a_round_that_is_listed_before_the_chain_comes_near_it_has_its_events`.

**Cost.** An event can name a slot that the node has yet to be told.
