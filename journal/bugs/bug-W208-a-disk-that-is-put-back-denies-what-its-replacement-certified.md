# W208: a disk that is put back denies what its replacement certified

**Found by** the test of the late fixes.

**How it showed.** A validator with 35% of the stake ran on another disk for a while, and certified a block while two peers were down. The proposer stopped, the first disk was put back, and the two returned. They said 404 of the header, and listed the slot as empty.

**Cause.** `is_outdated` goes by the disk alone. This one is no copy and has had no twin, so it counts as remembering, though its voters have granted the key to another since.

**Test.** `tests/run --bug W208`.

**How it ended.** [A negative answer is now about the node that gives it](../answers-about-this-node.md), so the answer in question is either true or no longer given.
