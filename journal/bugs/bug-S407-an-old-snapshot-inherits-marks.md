# S407: an old snapshot of a running node inherits its later marks

**Found by** reading.

**How it showed.** A snapshot that started at the same address signed a told slot that its original had signed unseen, however old the snapshot was.

**Cause.** It is the heir of the process that it was taken from.

**Fix.** If a peer shows a block that the disk lacks, the node gives up the slots that it could sign at its start. A snapshot from after the last block that peers show remains open.

**Test.** `a_snapshot_from_before_a_block_…`.

**Cost.** None for a sound disk.
