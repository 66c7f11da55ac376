# W184: a keeper's downtime turns an expired supply into a missing one

**Found by** the fourth test of the record.

**How it showed.** One validator was down for a retention, and returned. Another then restarted. It said *missing* of its own deleted supply, which it had called *expired*, and named it as unobtainable.

**Cause.** The keeper counts only running time, so its record has time left. `Keeper::on_own_record` then needs `Tombstones::covers`, which is false for a tombstone from the disk, and adopts a pin that nobody holds. `facts` no longer says `is_deleted`.

**Fix.** A record of a root that this disk has deleted is over once its slot has had the promised time. The node reads such a record only when it has caught up, and so knows that.

**Tests.** Its script, and `a_keeper_that_was_down_revives_no_supply_that_its_owner_has_deleted`.

**Cost.** None.
