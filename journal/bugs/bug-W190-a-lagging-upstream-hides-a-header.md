# W190: a follower denies a certified header while its upstream's chain lags

**Found by** the fourth test of the record.

**How it showed.** With rounds and no fault, the chain told an upstream the proposer a moment after the others. Its follower, which had been told, said 404 of the header of a certified block.

**Cause.** `Keeper::dispute_for_followers` leaves out a header of the current or a later slot for `NAMING_TIME`, which is 1 s. The upstream ends its list as if it were complete.

**Fix.** That of [W178](bug-W178-a-denial-behind-nat-just-after-a-cut.md). The follower has its upstream make a [survey](../surveys.md), which finds the header, and accepts it on its listers' word.

**Tests.** Its script, and `a_follower_denies_nothing_before_its_upstream_has_noticed_a_cut`.

**Cost.** That of W178.
