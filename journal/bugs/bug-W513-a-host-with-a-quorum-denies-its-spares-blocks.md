# W513: a host with a quorum denies blocks that its spare has confirmed (open)

**Found by** the last record of all roles, on real processes.

**How it showed.** A partition left the proposer with two spares, which signed receipts. Their twins were ready on the other side, and said *missing* and an empty list of custody.

**Cause.** A host that has lost its spare doubts only while it lacks a quorum. To doubt for as long as the spare is silent would end every *missing* beside a dead spare.

**Not fixed,** and nothing was tried. A spare that waits for its promotion could give no receipts, at the cost of certificates while its twin is down.

**Test.** `tests/run --bug W513`.
