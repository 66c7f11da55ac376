# L72: one earlier restart lets an upgrade delete confirmed blocks

**Found by** the test of the late fixes.

**How it showed.** Under an earlier release and a retention of 1,000, all nodes were restarted once. An upgrade that lowered the retention to 200 then deleted all 193 confirmed blocks at every node.

**Cause.** Since the fix of C149, one segment that ended where the new retention would end it outweighed any number of wide ones. But a restart also ends a segment.

**Fix.** Against several wide segments, two must have ended so.

**Test.** `tests/run --bug L72`.

**Cost.** Two such restarts still hide the earlier retention, and so does one beside a single wide segment.
