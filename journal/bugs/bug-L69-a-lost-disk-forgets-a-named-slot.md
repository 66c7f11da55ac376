# L69: a disk that was lost just after a supply forgot its named slot

**Found by** the test of the fixes of retentions and supplies.

**How it showed.** The pin came back with the slot that the nodes had been told.

**Cause.** The supply waits only for the first record, which had no slot.

**Fix.** That record has the named slot, if it is ahead of all that were told.

**Test.** `a_named_slot_outlasts_a_lost_disk_and_a_drain`.

**Cost.** None.
