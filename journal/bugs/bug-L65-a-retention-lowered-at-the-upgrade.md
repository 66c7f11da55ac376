# L65: a retention that is lowered at the upgrade deletes confirmed blocks (open)

**Found by** a reading of the migration, and then on real processes.

**How it showed.** The retention went from 1,000 to 100 in the restart that upgraded. All 150 certified blocks were gone 150 slots later.

**Cause.** Formats 3 and 4 store no retention, so the migration takes that of its own start.

**Why it is open.** We tried inferring a longer one from blocks that had outlived the new one. That kept these blocks. But earlier releases also keep such blocks after a stop or on a fast chain, so a plain upgrade stalled drains (C129). We undid it.

**Test.** Its script, and `known_issue_upgrade_retention_…`.
