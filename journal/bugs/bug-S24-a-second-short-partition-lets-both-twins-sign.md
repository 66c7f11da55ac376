# S24: a second short partition lets both twins sign

**Found by** the second test of grants.

**How it showed.** Partitions of 19 s and 7 s, a minute apart, parted two validators from their spares.

**Cause.** A voter's 45 s of doubt counted from its first refusal ever.

**Fix.** They count from the first refusal after a gap of 22 s.

**Tests.** Its script.

**Cost.** None.
