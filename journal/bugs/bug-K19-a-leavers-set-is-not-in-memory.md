# K19: a lower retention shuts out a leaver whose set is not in memory (open)

**Found by** a reading of the fix of K16, and then on real processes.

**How it showed.** After 420 further sets and a lowered retention, the validators called a leaver's supply missing.

**Cause.** A node holds only 256 sets beyond its present retention, and admits only their validators.

**Why it is open.** That limit bounds memory, the start, and the sets that peers name. Admitting a key without its set needs a second table of peers. That was not built.

**Test.** Its script, which is expected to fail.
