# K18: replaced disks shut out a leaver that owed a longer supply

**Found by** a reading of the fix of K16, and then on real processes.

**How it showed.** The retention was lowered after an undrained validator had left, and then every other disk was replaced. The leaver listed its supply, and the validators called it missing.

**Cause.** Only the keepers' records showed that it was still owed a link, and it was not admitted to send them again. Its own word cannot count, or any former key could stay admitted.

**Fix.** Keepers tell their peers through which slots such records last. A new disk admits the sets of the slots that over a third of the stake names. The leaver then sends its records, and those within these slots count as before.
A leaver takes supplies for four heights after its set, so the sets are admitted from that much earlier.

**Test.** Its script, and `new_disks_admit_a_leaver_that_owes_an_earlier_supply`.

**Cost.** The message `Prolonged`, on each new link while such a record lasts.

**What is left.** The peers' word is not stored, so a leaver that is down throughout is shut out once all have restarted (`known_issue_k18_…`). In a large set, a leaver's 32 keepers are no third. A pin whose poll was answered over four heights after the set's end does not show that set.
