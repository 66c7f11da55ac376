# O38: a reload left out the seventeenth future epoch

**Found by** the test of the operator's tools.

**How it showed.** The node logged an error, and lacked that epoch when it began, unless it had been reloaded again.

**Cause.** The limit for a chain's sets also held for the roster's. A chain gives a refused set again, but nothing repeats a reload.

**Fix.** A reload takes future epochs up to the limit on all sets.

**Test.** `a_reload_takes_every_future_epoch`.

**Cost.** None.
