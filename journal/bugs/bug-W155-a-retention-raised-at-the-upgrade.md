# W155: a retention that is raised at the upgrade denies expired blocks (open)

**Found by** the test of operators' procedures.

**How it showed.** A certified block that the earlier release had deleted got an empty list, and its reader was told *abandoned*.

**Cause.** Earlier formats do not store which slots they have deleted.

**Why it is open.** We tried taking the slots before the oldest published block for deleted. A plain upgrade then called retained slots expired (W168), so we undid it.

**Test.** Its script, which is expected to fail.
