# W230: after a raised retention, the feed skips certified blocks in silence

**Found by** the test of the feed and the clients.

**How it showed.** A node was stopped for over a retention, and all nodes then got a longer one. Its reader had no line for the blocks that had expired meanwhile.

**Cause.** An outage ended where the new retention began, though peers had deleted by the old one.

**Fix.** [The log stores its complete slots](../a-complete-feed.md), and every other slot is an outage. A slot counts as retained only if no honest peer says that it has deleted it.

**Test.** `tests/run --bug W230`, and `no_sequence_of_faults_leaves_a_hole_or_a_false_outage`.

**Cost.** None.
