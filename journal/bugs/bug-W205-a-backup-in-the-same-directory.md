# W205: backups that are copied into their emptied directories deny a certified block

**Found by** the test of surveys.

**How it showed.** Two of a block's signers were restored by deleting their files and copying a backup's in. With the proposer down, ready nodes called the header *missing*, and listed the slot as empty.

**Cause.** `is_outdated` compares only the directory's origin, which stays. The signer also compares the guard's. A backup from before the upgrade from format 4 has no origin, and shows the same.

**Fix.** The guard's origin is compared too.

**What is left.** A backup of format 4 looks like the directory that is being upgraded. To doubt both would withhold every earlier slot after an upgrade of all with one validator offline.
So does a copy whose first process was killed within about 30 ms, between its first write of the grants and its note.

**Tests.** Its script, and `a_disk_is_outdated_if_it_is_a_copy_…`. The script's `--upgraded` and `known_issue_w138_…` show what is left.

**Cost.** That of [W138](bug-W138-an-old-or-new-disk-hides-the-latest-header.md).
