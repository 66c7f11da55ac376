# W63: joiners or leavers that heard only each other denied blocks

**Found by** the test of operators' procedures, and that of the whole record.

**How it showed.** With no validator in reach, they said *missing* and *abandoned*, and gave empty lists.

**Cause.** Outside the set, any link and any answer were enough.

**Fix.** Such a node catches up only by a member of the current set. It is partitioned unless it has a link to a member that is not.

**Tests.** `leavers_that_hear_only_each_other_…` in `crates/custody/src/tests/lists.rs`.

**Cost.** None beyond those 503s.
