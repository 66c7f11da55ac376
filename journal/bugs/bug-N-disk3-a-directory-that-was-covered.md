# N-disk3: a directory that had been covered by a mount was never used again

**Who found it.** A tester, in the attack on [L18](bug-L18-a-supply-into-a-directory-that-has-gone.md)'s fix, which caused it.

**How it showed.** Something was mounted over a running node's directory for two seconds. Afterwards every turn failed, and a confirmed block was missing, until a restart.

**The cause.** The store took the newest mount for its volume, and refused the path once that had gone.

**The fix.** A volume counts as away only if the path has no directory in which a node has run. A restart would use that one too.

**Test.** `a_data_directory_that_was_only_covered_by_that_volume_is_used_again`.

**What it cost.** A directory that a start without its volume has left beneath the mount point is used again if the volume goes. Delete it.
