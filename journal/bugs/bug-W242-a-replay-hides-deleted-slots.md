# W242: a node that returns while the chain replays calls deleted slots complete

**Found by** the test of [the complete feed](../a-complete-feed.md).

**How it showed.** The chain went on from 60 slots back after a restart of the validators. A node that returned then had no line for up to 56 slots whose blocks they had deleted.

**Cause.** Peers' deletions counted only if they were a retention before the highest known slot, and only up to the first live one. Both limits were meant for the deletion of a block of a false slot.

**Fix.** They count unless they are over a retention ahead of the chain, and no slot before them is heard.

**Test.** `tests/run --bug W242`.

**Cost.** A chain that replays deleted slots gets outages for them.
