# K42: a folder of records that is read late restores nothing (open)

**Found by** the test of stalls, on real processes.

**How it showed.** A wiped follower could not read its folder of records for 4 s. It then became ready without its supply. A restart brought the block back.

**Cause,** from reading. `restore_kept_apart` runs only while the first lists are read, and that does not wait for the folder.

**Not fixed,** and not yet tried.

**Test.** `test_a_folder_that_is_read_late_restores_its_supplies`, expected to fail.
