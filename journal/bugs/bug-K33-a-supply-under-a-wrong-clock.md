# K33: a follower's supply under a wrong clock is not recorded (open)

**Who found it.** The test of the fixes for followers' supplies.

**How it showed.** A follower whose clock was an hour ahead confirmed a supply. After a wipe it was ready without the block. Release 0.2.0 does the same.

**The cause.** Its upstreams drop a record whose slot is far ahead, and do not say so.

**The fix.** None has been tried. The supply should fail with `unrecorded` unless an upstream says that it has the record.

**Tests.** `tests/regressions/followers/test_supplies_after_false_slots.py`, which is expected to fail.
