# C42: a new disk refuses the set in force

**Found by** the test of the operator's tools.

**How it showed.** After an upgrade, a node on a new disk refused the set in force for a bad address, and was never ready.

**Cause.** Entries were checked in every set that the disk lacked.

**Fix.** A set for a slot at which the node has missed its peers' set is taken as it is.

**Test.** Its script, which needs the earlier release.

**Cost.** A node that is not ready takes up to 5 s to refuse a bad entry.
