# W194: a follower whose chain lags denies a certified header

**Found by** the fourth test of the record.

**How it showed.** With told slots and no fault, a follower was four slots behind. Its upstream gave the header of a certified block, and the follower said 404 for up to a second.

**Cause.** By reading: the follower learns the slot of its upstream only from polls, so it does not yet know that it is behind. Its check of the list ends, though that has a header beyond its live slots.

**Fix.** A follower does not deny a root of which an upstream vouches for a header beyond the live slots.

**Tests.** Its script, and `a_follower_whose_chain_lags_denies_no_header_of_a_later_slot`.

**Cost.** A lying upstream that is a validator can keep a root that has no block at "ask again".
