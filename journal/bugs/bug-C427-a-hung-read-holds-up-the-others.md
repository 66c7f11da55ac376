# C427: one read that hung held up all others

**Found by** the test of the clients.

**How it showed.** While a read of one block hung, the node gave no other block from its disk.

**Cause.** One thread did all reads of blocks.

**Fix.** Four do. The protocol has one read for each root, so repeated gets of a bad block take only one. The node is still not ready meanwhile.

**Test.** `tests/run --bug C427`.

**Cost.** Three more threads, which are mostly idle.
