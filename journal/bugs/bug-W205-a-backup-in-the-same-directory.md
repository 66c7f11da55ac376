# W205: backups that are copied into their emptied directories deny a certified block (open)

**Found by** the test of surveys.

**How it showed.** Two of a block's signers were restored by deleting their files and copying a backup's in. With the proposer down, ready nodes called the header *missing*, and listed the slot as empty.

**Cause.** `is_outdated` compares only the directory's origin, which stays. The signer also compares the guard's. A backup from before the upgrade from format 4 has no origin, and shows the same.

**Script.** `tests/bugs/surveys/backups_that_are_copied_into_their_emptied_directories_deny_a_certified_block.py`
