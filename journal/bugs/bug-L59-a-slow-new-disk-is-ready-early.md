# L59: a node on a slow new disk was ready without its supplies

**Who found it.** The test of the operator's runbooks.

**How it showed.** With syncs of 1 s, it was ready and named no root with half of 150 supplies. The other holder was wiped next, and they were lost.

**Cause.** The buffer dropped blocks that came faster than the disk took them. Their new jobs knew no holder, and nobody was asked again, so they were unobtainable at once. After a second drop they were not even named.

**Fix.** Holders are sought afresh for a dropped block, and readiness waits for it. An unobtainable block that arrives stays named until it is synced.

**Tests.** `a_slow_new_disk_is_ready_only_with_…`, `an_unobtainable_supply_stays_named_until_it_is_synced`.

**Cost.** A slow disk is ready later.
