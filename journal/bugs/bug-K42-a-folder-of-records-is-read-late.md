# K42: a folder of records that is read late restores nothing

**Found by** the test of stalls, on real processes.

**How it showed.** A wiped follower could not read its folder of records for 4 s. It then became ready without its supply. A restart brought the block back.

**Cause.** `restore_kept_apart` ran only while the first lists were read, and that did not wait for the folder. Meanwhile `/custody` denied the block. A folder whose parent could not be searched counted as absent.

**Fix.** Custody's `Apart` has the records that were read and not yet restored, whenever they come. While a folder is unread the follower is not ready, and denies no root. Only a folder that is known to be absent counts as empty.

**Test.** `tests/run --bug K42`, and `a_folder_that_is_read_late_brings_back_…`.

**Cost.** A follower whose `guard_dir` it may not search is not ready.
