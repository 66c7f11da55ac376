# C442: a wiped node's feed gives no block while it refills (narrowed)

**Who found it.** The random test of full links.

**How it showed.** On 2 Mbps, the feed was silent for 174 s while a block came each second.

**The cause.** The feed gives a block once all before it have come, and those came last. The plan started the feed's sixteen roots newest first, and after 5 s they went behind all others. A follower's feed asked for nothing, and repair goes newest first.

**The fix.** They start oldest first, and keep their turns while one ahead of them gains. A follower's feed asks too.

**What is left.** A validator among 12 or more fetches its own parts first, since readiness waits for those.

**Test.** `test_a_wiped_nodes_feed_gives_…`, whose case of 12 is expected to fail.

**What it cost.** While a follower's feed is read, its missed blocks are fetched as a client's, and so can delay live ones on a full link.
