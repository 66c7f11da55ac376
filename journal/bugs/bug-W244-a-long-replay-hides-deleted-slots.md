# W244: a follower that returns during a long replay calls deleted slots complete

**Open.**

**Found by** the test of the late fixes.

**How it showed.** The validators restarted, and their chain went on from 240 slots back, with a retention of 100. A follower that returned then had no line for 29 certified blocks. A validator reported them as outages. That is one run of each.

**Cause,** by reading. `Custody::retained` takes a deletion for that of a false slot if it is over a retention ahead of the chain, and less than 100 slots before the highest slot that the node knows of. [W242](bug-W242-a-replay-hides-deleted-slots.md) mended only shorter replays.

**Fix to try.** Count no deletion of a false slot in `deleted_before` in the first place, so that no reader of it needs this rule.

**Test.** `tests/run --bug W244`.
