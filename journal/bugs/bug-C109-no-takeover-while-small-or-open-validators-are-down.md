# C109: no takeover while small or open validators are down

**Found by** the second test of grants.

**How it showed.** A clean move or a hot spare never signed, with a minority down.

**Cause.** A successor had to leave no quorum for a holder that had no lease.

**Fix.** Only a holder with a lease needs that. The change was made for K12's set-up, just before this find.

**Tests.** Its script.

**Cost.** None.
