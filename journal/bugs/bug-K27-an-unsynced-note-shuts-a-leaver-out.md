# K27: a power cut shut out a leaver that owed a longer supply

**Found by** a reading of the fix of K18, and then the test of disks.

**How it showed.** The retention was lowered and all disks were replaced while a leaver was down. All then lost the file `slots`, and called the leaver's supply missing.

**Cause.** On new disks, only that file said whom to admit, and it is never synced.

**Fix.** The note has a synced file of its own. A disk that has kept its claims also works the slots out from those, and one that has lost its slot counts from the present one.

**Test.** `test_u7_a_leaver_stays_admitted_…`.

**Cost.** One file of one page, and a sync at the first start and at each change of the retention.
