# K19: a lower retention shut out a leaver whose set was not in memory

**Found by** a reading of the fix of K16, and then on real processes.

**How it showed.** After 420 further sets and a lowered retention, the validators called a leaver's supply missing.

**Cause.** A node held only 256 sets beyond its present retention, and admitted only their validators.

**Fix.** That room is counted from the first slot that a longer retention still owes. The node reads those sets back from its disk.

**Test.** Its script, and `a_leaver_of_many_sets_ago_gives_its_supply_after_the_retention_is_lowered`.

**Cost.** Until then the sets take as much memory as they did before the retention was lowered.
