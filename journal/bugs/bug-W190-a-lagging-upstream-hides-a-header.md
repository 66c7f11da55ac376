# W190: a follower denies a certified header while its upstream's chain lags (open)

**Found by** the fourth test of the record.

**How it showed.** With rounds and no fault, the chain told an upstream the proposer a moment after the others. Its follower, which had been told, said 404 of the header of a certified block.

**Cause.** `Keeper::dispute_for_followers` leaves out a header of the current or a later slot for `NAMING_TIME`, which is 1 s. The upstream ends its list as if it were complete.

**Test.** `tests/bugs/ledgers/a_follower_denies_a_certified_header_while_its_upstreams_chain_lags.py`, which is expected to fail.
