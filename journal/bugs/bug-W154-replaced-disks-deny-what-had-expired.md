# W154: replaced disks denied what had expired before a raised retention

**Found by** the test of operators' procedures.

**How it showed.** Once three of four disks were new, a certified slot that had been deleted got an empty list.

**Cause.** A node neither stored nor repeated what its peers had deleted.

**Fix.** A validator adopts, stores and repeats the deletions of over a third of the stake.

**Test.** `nodes_agree_on_what_was_deleted_before_a_raised_retention_and_new_disks_learn_it`.

**Cost.** None.
