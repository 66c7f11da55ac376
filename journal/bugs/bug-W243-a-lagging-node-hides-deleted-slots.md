# W243: a node that is 2 s behind its peers calls deleted slots complete

**Found by** the test of [the complete feed](../a-complete-feed.md).

**How it showed.** In slots of 100 ms, such a node returned after a retention. It had no line for 14 certified blocks just after its outage.

**Cause.** It worked out the oldest listed slot from its own slot, and peers were further.

**Fix.** It goes by the slot of an honest peer, where that is ahead of its own.

**Test.** `tests/run --bug W243`.

**Cost.** None.
