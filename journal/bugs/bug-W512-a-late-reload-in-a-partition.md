# W512: a reload in a partition takes a late epoch (open)

**Found by** the last test of the fixes, on real processes.

**How it showed.** Three of seven validators lacked a certified block, and took an epoch of its slot. After the partition, ready nodes omitted the block and called its certificate forged.

**Cause.** A node that is cut off, or has not yet noticed that, takes the lack of a block for proof that the network has not passed the epoch's first slot.

**Not fixed,** and nothing was tried. The reload could wait for a quorum's lists from after it began.

**Test.** `tests/run --bug W512`.
