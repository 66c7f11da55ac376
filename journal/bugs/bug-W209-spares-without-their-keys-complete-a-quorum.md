# W209: spares without their keys complete a quorum that lists a slot as empty

**Found by** the test of the late fixes.

**How it showed.** Two of four equal validators had spares at the fourth's site, which was cut off. The spares could not take over, and the other three certified a block. The fourth, which was not ready, listed its slot as empty. Sets of seven and ten did the same.

**Cause.** From the record: a spare that has left standby, and has no grants, still gives lists that count with its key's stake. The fix of W197 withholds only its receipts.

**Test.** `tests/run --bug W209`.

**How it ended.** [A negative answer is now about the node that gives it](../answers-about-this-node.md), so the answer in question is either true or no longer given.
