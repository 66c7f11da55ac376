# M10: catching up stopped for good after 4,196 blocks

**Found by** a tester, on unchanged nodes.

**How it showed.** A validator that walked back through its chain's history got exactly 4,196 blocks, and called every other missing, also after a restart.

**Cause.** Each such block has a stand-in of the node's current slot. Those counted against the limit on headers that are taken for clients, 4,096 + T, until
that slot expired. On a chain that waits it never does. Loans had the same limit.

**Fix.** Stand-ins do not count there, and a header that the limit refuses gives a stand-in like any other. Only a client can cause one, and those that never get
a chunk are dropped with the other bare records.

**Test.** `no_count_of_blocks_that_were_fetched_before_stops_the_next`, in `swarm/tests/backlogs.rs`. On real nodes (`bench/catch-up.py`) 10,000 blocks came in 632 s with a restart halfway, both while the chain waited and while it went on.

**Cost.** While the slot stands still, the disk grows with all that the node's own clients fetch.
