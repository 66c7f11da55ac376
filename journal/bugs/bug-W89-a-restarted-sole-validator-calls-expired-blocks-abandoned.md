# W89: a restarted sole validator calls expired blocks abandoned

**Who found it.** The test of the fixes to expiry.

**How it showed.** After a restart, and until it was told a slot, a sole validator gave an empty list for a slot whose block it had deleted.

**The cause.** With no slot from the chain or from peers, the node took itself for one whose chain replays, and ignored its record of deleted slots.

**The fix.** Until a slot is told, that record is judged by the highest slot that the disk has reached.

**Tests.** `a_deleted_slot_is_expired_at_a_sole_validator_that_has_not_been_told_a_slot`.

**What it cost.** Nothing.
