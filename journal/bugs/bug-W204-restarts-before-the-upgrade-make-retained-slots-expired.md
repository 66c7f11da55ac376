# W204: restarts before the upgrade make retained slots expired

**Found by** the test of the fixes to custody.

**How it showed.** Under an earlier release and a retention of 1,000, one validator was restarted in every 16th slot. After an upgrade that changed no setting, it called an empty slot *expired* that was 350 slots old.

**Cause.** Each restart begins a segment. Since the fix of W155, `layout::retention` takes nine narrow ones for proof of a shorter retention, and the migration stores the slots before that as deleted.

**Fix.** Narrow segments count only in a directory that has deleted blocks, and expire no slot from its oldest block on.

**Test.** Its script, and `frequent_restarts_expire_no_slot_that_the_directory_still_has`.

**Cost.** W155 remains if a pin has kept an old segment.
