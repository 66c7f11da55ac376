# W198: a follower with one upstream down tells readers missing of a block that it holds

**Found by** the test of the operator's procedures.

**How it showed.** The chain named its proposers, and a follower started while one of its three upstreams was down. It was ready, and held an earlier certified block. Every reader of that slot was told *missing* after 5 s. `2e02cc78` says *abandoned*.

**Cause.** `Keeper::support` needs all upstreams for an unnamed header, so the slot stays `Age::Disputed`. The list then says "ask again", but `patience` in `handle/reader.rs` ends a reader with *missing*.

**Fix.** A reader goes on waiting if the node keeps the block, and every live link vouches for its header.

**Tests.** Its script, and `a_reader_gets_an_unnamed_block_while_an_upstream_of_its_follower_is_down`.

**Cost.** Such a reader waits until the upstream returns, the chain names the proposer, or its own timeout ends.
