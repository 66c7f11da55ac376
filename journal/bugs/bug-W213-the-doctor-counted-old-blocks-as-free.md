# W213: `swell doctor` passed a disk that the upgrade then filled

**Found by** the test of stored data.

**How it showed.** It said `ok` with 14.5 MB free and 49.6 MB needed. After the upgrade from format 4, 31 of 70 blocks were certified.

**Cause.** It took all custody for reusable, though blocks of formats 3 and 4 stay for 20,000 slots. At a stopped node it took none for reusable.

**Fix.** It reads each segment's first manifest, and counts only those that end within the present retention. It also reads an archive's mark.

**Test.** `test_the_doctor_warns_of_a_disk_that_the_upgrade_will_fill`, `test_the_doctor_counts_only_the_blocks_that_will_make_way`.

**Cost.** One read for each segment.
