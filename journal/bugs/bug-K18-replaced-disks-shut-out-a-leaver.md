# K18: replaced disks shut out a leaver that owed a longer supply

**Found by** a reading of the fix of K16, and then on real processes.

**How it showed.** The retention was lowered after an undrained validator had left, and then every other disk was replaced. The leaver listed its supply, and the validators called it missing.

**Cause.** Only the keepers' records showed that it was still owed a link, and it was not admitted to send them again. Its own word cannot count, or any former key could stay admitted.

**Fix.** Keepers tell their peers through which slots such records last. A new disk admits the sets of the slots that over a third of the stake names. The leaver then sends its records, and those within these slots count as before.
A leaver takes supplies for four heights after its set, so the sets are admitted from that much earlier.

**Test.** Its script, and `new_disks_admit_a_leaver_that_owes_an_earlier_supply`.

**Cost.** The message `Prolonged`, on each new link while such a record lasts.

**What is left.** Three cases remained, until [a set was admitted for the retention under which it was in force](../losses-that-remain.md#closed-a-leaver-after-a-lowered-retention).
