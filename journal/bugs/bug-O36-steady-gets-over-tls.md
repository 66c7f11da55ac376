# O36: steady gets over TLS cut each other off

**Found by** a lead from the test of clients.

**How it showed.** Many gets of small blocks shared a slow link. They were closed and repeated, so the link carried their bytes more than once.

**Cause.** Progress was seen only in writes. The kernel takes those in steps of 64 kB or more, which were over 2 s apart.

**Fix.** While a write to a remote client is blocked, the node asks the kernel twice a second how much is unacknowledged. Any decrease is progress.

**Test.** Its script, which needs a capped link.

**Cost.** None.
