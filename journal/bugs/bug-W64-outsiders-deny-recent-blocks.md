# W64: a ready joiner or leaver denied recent blocks

**Found by** the test of operators' procedures, and those of clients and of the whole record.

**How it showed.** With no fault, up to half of the blocks that were four slots old were abandoned or had no header.

**Cause.** Outside the set a node hears of blocks only by a comparison every 1.5 s.

**Fix.** There, `/header` and a slot's list wait for a [check](../what-a-node-knows.md) that began after the call. *Abandoned* needs one everywhere.

**Tests.** `a_leaver_and_its_follower_…` in `crates/node/tests/nodes/streams.rs`.

**Cost.** Those calls take a round trip at such a node.
