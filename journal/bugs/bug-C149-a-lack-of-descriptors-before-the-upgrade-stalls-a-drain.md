# C149: a lack of descriptors before the upgrade stalls a drain

**Found by** the test of the fixes to custody.

**How it showed.** Under an earlier release, one validator could open no file for 15 slots. After an upgrade that changed no setting, it owed its old blocks for 20,000 slots instead of 100. No peer took such a term over, so its drain did not end.

**Cause.** `Extent::of` takes a wide segment for proof of a longer retention, since the fix of L65. But both earlier releases went on in a full segment if they could not create the next.

**Fix.** A wide segment proves nothing if another has ended just where the new retention would end it (against several wide ones, two must), or if the directory has deleted blocks and holds too few slots for so long a retention.

**Test.** Its script, and `a_segment_that_was_overrun_shows_no_longer_retention`.

**Cost.** A retention that is lowered at the upgrade is missed if restarts have happened to end segments in just that way.
