# W207: a deposed node completes a quorum that denies its spare's block

**Found by** the test of the late fixes.

**How it showed.** A validator with 40% of the stake was cut off with one that has 28%. Its spare took over on the other side, and signed a receipt that certified a block. Both nodes of the first side said 404 of the header, and listed the slot as empty.

**Cause.** A node's lists count with its whole stake though its grants have lapsed and its twin is silent. So one key counts on both sides, as in W197 and W206.

**Test.** `tests/run --bug W207`.

**How it ended.** [A negative answer is now about the node that gives it](../answers-about-this-node.md), so the answer in question is either true or no longer given.
