# W51: a certified block raises no `available`

**Who found it.** The tests of certificates and of chains.

**How it showed.** It showed at a node whose chain stalled for ten seconds, and at one whose computed schedule decided a slot late.

**The cause.** A node that had been behind fetched only its lane of the blocks of that time. And a waiting header was judged again only when a slot was told.

**The fix.** A process that has once caught up owes every later block a verdict. With a computed schedule, waiting headers are judged at each tick.

**Tests.** `a_node_whose_chain_stalls_raises_every_verdict` and `a_block_is_announced_once_a_computed_schedule_has_decided`.

**What it cost.** A node whose chain has lagged downloads those blocks whole.
