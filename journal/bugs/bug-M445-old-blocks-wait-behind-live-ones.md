# M445: old blocks get nothing while live ones are queued for the node (narrowed)

**Who found it.** A reading of the scheduler. The simulator shows it on a downlink that carries four fifths of the load.

**How it showed.** Of eight missed blocks, none or one came in 90 s. At 8% of the link, six would have.

**The cause.** The least rate bounds only what the node asks for. Each holder sends live blocks first, and always has one queued.

**The fix.** A node that leaves out blocks leaves out some more while a client waits for an old one, so that live blocks pause for 12% of the time. Four to six of the eight then came, on three seeds.

**What is left.** The node begins to leave out blocks only when its queue is 5 s long, which took half a minute there. It never does in an overload of the whole set. A holder would have to give old blocks a part of each peer's grant, which was not built.

**Tests.** `a_downlink_that_leaves_out_blocks_makes_room_…`, and `m445_…`, which is expected to fail.

**What it cost.** Such a node gets up to an eighth fewer live blocks while its client waits for old ones.
