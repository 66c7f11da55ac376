# W72: a node calls a block missing whose lane it has confirmed

**Who found it.** The test that checks a record of clients' requests.

**How it showed.** A node fetched its lane of a block that it had missed. During a cut, a get said *missing*.

**The cause.** Only k chunks counted as holding a block.

**The fix.** A partitioned node says "ask again" of a block whose lane it owes and holds, unless it saw that block live.

**Tests.** `a_node_that_holds_its_lane_does_not_call_the_block_missing_while_it_is_cut_off`.

**What it cost.** Nothing. Waiting for a quorum's denial was tried first, but it refused gets at healthy nodes on slow links.
