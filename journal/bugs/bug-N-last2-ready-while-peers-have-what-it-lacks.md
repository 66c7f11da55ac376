# N-last2, N-run15: a wiped node with a long backlog is ready too early

**Who found it.** A tester, on a very busy machine.

**How it showed.** With 800 to 1,500 blocks to refill, a node was ready in 10 of 13 restarts while it called 3 to 39 of them `unobtainable`, though all three
peers had them. It fetched them within seconds, and none was lost. With 100 blocks it did not show.

**The cause.** A gap looked stuck once two links of three had been *asked*, though the questions might still be queued, or the claims have failed only for being late. It was then sorted last, and
became hopeless by a timer, without being asked about again.

**The fix.** A gap is stuck only once the links have had their say: an answer that stands, or a second's silence after the question was delivered. Of over eight links two thirds will do, and all that have listed the block.
A listed block has 12 s, and is given up only on answers that still stand.

**Test.** `a_block_is_not_given_up_while_a_peer_has_yet_to_take_the_question`, in `swarm/tests/inventory.rs`.

**What it cost.** A header with no block keeps a starting node waiting a second longer if its peers do not know it, and 8 s longer if one lists it falsely.
