# W232: after a long freeze of the disk, the feed skips certified blocks in silence

**Found by** the test of the feed and the clients.

**How it showed.** After a freeze of 75 s in slots of 50 ms, a reader had no line for 309 blocks.

**Cause.** The queue of hints overflowed. The scans that make up for that read only retained slots, and the order did not count the time as an absence.

**Fix.** [The log stores its complete slots](../a-complete-feed.md), and every other slot is an outage. A lost hint ends the range of heard slots.

**Test.** `tests/run --bug W232`, and `no_sequence_of_faults_leaves_a_hole_or_a_false_outage`.

**Cost.** None. The network thread no longer reads the whole ledger each second while the queue is full.
