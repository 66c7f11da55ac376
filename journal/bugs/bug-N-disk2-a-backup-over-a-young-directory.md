# N-disk2: a backup that was copied over a young directory was not noticed

**Who found it.** A tester, in the attack on [L17](bug-L17-a-replaced-directory-is-acknowledged.md)'s fix.

**How it showed.** `cp -a` put a backup into a running node's new directory. The node listed chunks that were gone, and wrote its next save over the restored ones.

**The cause.** `cp` keeps the inode, and a segment that this process appends to was allowed any greater length.

**The fix.** It must have just the length of its last save, unless one is under way or has failed.

**Test.** `so_is_a_backup_that_is_copied_over_a_younger_directory`.

**What it cost.** Nothing. Other bytes of the very same length are still found only when they are read, as any damage is.
