# C170: supplies were refused after a lowered retention

**Found by** the test of disks.

**How it showed.** A chain had supplied 900 blocks under a retention of 1,000. After a lowering to 100, each supply got 409 until those had ended.

**Cause.** Earlier pins counted against the room of the new retention.

**Fix.** Pins from a longer retention take no room, as those of old formats already did. The earlier room has bounded them.

**Test.** `test_a_supply_succeeds_after_the_retention_is_lowered` and `earlier_supplies_leave_new_ones_their_room`.

**Cost.** The disk can hold both rooms until the earlier pins end.
