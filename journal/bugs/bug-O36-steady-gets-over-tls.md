# O36: steady gets over TLS cut each other off

**Found by** a lead from the test of clients.

**How it showed.** Many gets of small blocks shared a slow link. They were closed and repeated, so the link carried their bytes more than once.

**Cause.** Progress was seen only in writes. The kernel takes those in steps of 64 kB or more, which were over 2 s apart.

**Fix.** While a write to a remote client is blocked, the node asks the kernel twice a second how much is unacknowledged. Any decrease is progress.

**Test.** Its script, which needs a capped link.

**Cost.** None.

**Still open in part.** Of 160 answers, 59 are closed and repeated, and the build of `9ef0a9f2` closes 52. The link's queue is so long that a connection can go for 2 s with no acknowledgement while the link is full.
So the link carries 1.19 to 1.23 times the blocks' bytes. The case requires 1.5, and expects 1.2 to fail. A fix to try is to close no answer while others are ending, since a 429 then costs less.
