# S71: a detached guard volume keeps its name

**Found by** the test of stalls, on real processes.

**How it showed.** The volume with the second guard file failed, and was unmounted. The node signed a told slot while cut off, crashed, and lost its data directory. With the volume back, the key signed that slot again.

**Cause.** The node made a new file beneath the mount point, and its claims kept the old file's name. It should have spoiled the old file's stamp, and ignored that this write had failed.

**Fix.** The failure is a fault of the guard, so nothing is signed.

**Test.** `test_a_detached_guard_volume_frees_no_signed_slot`.

**Cost.** Such a node signs nothing until the volume works again or the node restarts. Its error says so.

**A mistake on the way.** The first fix also refused after the file was merely deleted or moved, since a sync then reports that the name has gone. Three unit tests showed it.
