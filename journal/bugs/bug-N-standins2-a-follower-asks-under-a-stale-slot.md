# N-standins2: a follower went on asking under a slot that its upstream had dropped

**How it showed.** In random runs of real nodes, a follower was fetching a block when its slot expired. The same bytes were published again, and the follower heard `announced` and never `available`.
It also raised `missing` for blocks that it held under an earlier slot. By reading, a loan that ends and is made again in a later slot does the same, and `missing` could name an upstream's stand-in's slot.
And when both of its upstreams restarted, it dropped a block that it had announced, with no further event.

**Cause.** A follower has one request for a root at each upstream, and repeated it under its first name, which the upstream no longer knew, until it gave up after 15 s. It then reported that name without
looking at its disk, or at whose header it was.

**Fix.** It notes the last other name under which an upstream has announced the root, and asks under that once the block has gained nothing for a second. `missing` is only for a proposer's header, of a root
that has had no verdict and is not on the disk. It is raised, once, however the block is given up.

**Tests.** `a_block_that_stalls_is_asked_for_under_the_slot…`, `it_calls_missing_neither…` and `a_block_whose_upstreams_have_gone…` in `follower/tests.rs`.

**Cost.** The new request begins at its stripe's first chunk, so some may come twice. Changing at once would begin a large block anew at each repeat.
