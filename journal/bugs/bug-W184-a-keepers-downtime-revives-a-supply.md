# W184: a keeper's downtime turns an expired supply into a missing one (open)

**Found by** the fourth test of the record.

**How it showed.** One validator was down for a retention, and returned. Another then restarted. It said *missing* of its own deleted supply, which it had called *expired*, and named it as unobtainable.

**Cause.** The keeper counts only running time, so its record has time left. `Keeper::on_own_record` then needs `Tombstones::covers`, which is false for a tombstone from the disk, and adopts a pin that nobody holds. `facts` no longer says `is_deleted`.

**Test.** `tests/bugs/ledgers/a_keepers_downtime_turns_an_expired_supply_into_a_missing_one.py`, which is expected to fail.
