# C203: after a long cut, most missed blocks come as gaps and then late

**Found by** the test of the feed and the clients.

**How it showed.** After a cut of 20 s, about 45 of 55 were late at a follower.

**Cause.** The 10 s for which catching up may stand still ran out during the cut.

**Fix.** They begin again with the first block after a silence, and when the lists have been read. From then on, only a missed block holds later ones back.

**Test.** `tests/run --bug C203`, and `the_blocks_of_a_long_cut_come_in_order_and_as_soon_as_they_can`.

**Cost.** A node that is cut off reports no gap until it has a later block.
