# K18: replaced disks shut out a leaver that owes a longer supply (open)

**Found by** a reading of the fix of K16, and then on real processes.

**How it showed.** The retention was lowered after an undrained validator had left, and then every other disk was replaced. The leaver listed its supply, and the validators called it missing.

**Cause.** Only the keepers' records, or a retained block from its set's time, show that it is still owed a link.

**Why it is open.** The leaver's own word cannot count, or any former key could stay admitted. Validators would have to pass on the span of their records in their lists. That was not built.

**Test.** Its script, and `known_issue_k18_…`.
