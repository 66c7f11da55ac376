# W233: after a false slot at one node, the feed skips certified blocks in silence

**Found by** the test of the feed and the clients.

**How it showed.** A follower was told slot 1,000,000, and was restarted over a retention later. In 21 of 24 it had no line for the blocks that had expired.

**Cause.** It read its upstreams' lists before it learnt that it was ahead, and stored the false slot as watched.

**Fix.** Slots count as heard only as far as peers support the node's slot. If the whole chain goes back, the log takes back the slots that have not begun.

**Test.** `tests/run --bug W233`, and `no_sequence_of_faults_leaves_a_hole_or_a_false_outage`.

**Cost.** None.
