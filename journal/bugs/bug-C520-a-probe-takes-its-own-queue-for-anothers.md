# C520: a probe takes its own node's queue for another flow's

**Found by** the simulation of emptied nodes under steady blocks, in CI.

**How it showed.** A node believed 17.9 Mbps of an uplink of 11.3.

**Cause.** The load is not read while trains run, so a node that starts among blocks seemed idle. It took their queue for another flow's, and sent ever faster trains for its share. At 70% loss, the helpers' sample overstated what came through.

**Wrong guesses.** To count any traffic beside a train broke `uploads-beside-blocks-on-seed-1`: trains for peers then hid a real TCP queue. To excuse only the train that ran beside blocks changed nothing: their queue was there for the next too.

**Fix.** Once a node that has met a block, and only guesses its uplink, has sent twice its train, no queue of that probe counts as another flow's.

**Test.** `emptied_nodes_measure_their_uplinks_though_blocks_never_pause`, which failed without it. That is one seed.
